//! The TLS handshakes of clients, whose signatures are made on other threads.
//!
//! One signature with an RSA key takes as long as a hundred transactions, and a dead node's clients
//! all reconnect at once. A worker that signed for them would hold up its sessions for seconds.

use std::io;
use std::sync::Arc;

use futures::FutureExt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::sync::Semaphore;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::{ProtocolVersion, ServerConfig, ServerConnection};
use tokio_rustls::server::TlsStream;

/// No more than rustls takes at once.
const READ_BYTES: usize = 4096;

/// Lets a node make one signature at a time for each of its workers, in order of arrival.
pub struct Handshakes(Arc<Semaphore>);

impl Handshakes {
    pub fn new() -> Self {
        Self(Arc::new(Semaphore::new(baton_host::workers())))
    }

    /// Does other work with keys in the same turns.
    pub async fn beside<T: Send + 'static>(&self, work: impl FnOnce() -> T + Send + 'static) -> T {
        let turn = self.0.clone().acquire_owned().await.expect("it is never closed");
        baton_host::blocking(move || (work(), drop(turn)).0).await
    }

    pub async fn accept<S>(
        &self,
        config: Arc<ServerConfig>,
        mut socket: S,
    ) -> io::Result<TlsStream<S>>
    where
        S: AsyncRead + AsyncWrite + Unpin,
    {
        let mut tls = ServerConnection::new(config.clone()).map_err(io::Error::other)?;
        while !has_signed(&tls) {
            receive(&mut socket, &mut tls).await?;
            let turn = self.0.clone().acquire_owned().await.expect("it is never closed");
            // A client that has given up meanwhile will come again, and must not cost two signatures.
            receive(&mut socket, &mut tls).now_or_never().transpose()?;
            let answer = move || {
                let processed = tls.process_new_packets().map(drop);
                drop(turn);
                (tls, processed)
            };
            let processed;
            (tls, processed) = baton_host::blocking(answer).await;
            // After an error this is the alert that tells the client why.
            let mut output = Vec::new();
            while tls.write_tls(&mut output)? > 0 {}
            socket.write_all(&output).await?;
            processed.map_err(io::Error::other)?;
        }
        // The rest is cheap, and must not wait behind other clients' signatures.
        TlsAcceptor::from(config).accept_with(socket, |fresh| *fresh = tls).await
    }
}

/// The server signs as it accepts the client's hello. In TLS 1.3 it may first ask for another hello.
fn has_signed(tls: &ServerConnection) -> bool {
    tls.negotiated_key_exchange_group().is_some()
        || tls.protocol_version() == Some(ProtocolVersion::TLSv1_2)
            && tls.handshake_kind().is_some()
}

async fn receive(
    socket: &mut (impl AsyncRead + Unpin),
    tls: &mut ServerConnection,
) -> io::Result<()> {
    let mut input = Vec::with_capacity(READ_BYTES);
    if socket.read_buf(&mut input).await? == 0 {
        return Err(io::ErrorKind::UnexpectedEof.into());
    }
    let mut rest = &input[..];
    while !rest.is_empty() {
        if tls.read_tls(&mut rest)? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::thread::{self, ThreadId};

    use parking_lot::Mutex;
    use tokio_rustls::TlsConnector;
    use tokio_rustls::rustls::crypto::{CryptoProvider, ring};
    use tokio_rustls::rustls::pki_types::PrivateKeyDer;
    use tokio_rustls::rustls::sign::{CertifiedKey, Signer, SigningKey, SingleCertAndKey};
    use tokio_rustls::rustls::version::{TLS12, TLS13};
    use tokio_rustls::rustls::{
        ClientConfig, Error, HandshakeKind, RootCertStore, SignatureAlgorithm, SignatureScheme,
        SupportedProtocolVersion,
    };

    use super::*;

    type Threads = Arc<Mutex<Vec<ThreadId>>>;

    /// A key or a signer that notes which threads sign with it.
    #[derive(Debug)]
    struct Watched<T>(T, Threads);

    impl SigningKey for Watched<Arc<dyn SigningKey>> {
        fn choose_scheme(&self, offered: &[SignatureScheme]) -> Option<Box<dyn Signer>> {
            Some(Box::new(Watched(self.0.choose_scheme(offered)?, self.1.clone())))
        }

        fn algorithm(&self) -> SignatureAlgorithm {
            self.0.algorithm()
        }
    }

    impl Signer for Watched<Box<dyn Signer>> {
        fn sign(&self, message: &[u8]) -> Result<Vec<u8>, Error> {
            self.1.lock().push(thread::current().id());
            self.0.sign(message)
        }

        fn scheme(&self) -> SignatureScheme {
            self.0.scheme()
        }
    }

    /// The server takes only the key exchange at `group` among the client's, who guesses the first.
    fn ends(
        version: &'static SupportedProtocolVersion,
        group: usize,
    ) -> (TlsConnector, Arc<ServerConfig>, Threads) {
        #[allow(deprecated, reason = "it is the provider that the server uses")]
        let provider = ring::default_provider();
        let made = rcgen::generate_simple_self_signed(["baton".into()]).unwrap();
        let key = PrivateKeyDer::Pkcs8(made.signing_key.serialize_der().into());
        let (key, threads) =
            (provider.key_provider.load_private_key(key).unwrap(), Threads::default());
        let key = CertifiedKey::new(
            vec![made.cert.der().clone()],
            Arc::new(Watched(key, threads.clone())),
        );
        let choosy =
            CryptoProvider { kx_groups: vec![provider.kx_groups[group]], ..provider.clone() };
        let server = ServerConfig::builder_with_provider(choosy.into())
            .with_safe_default_protocol_versions()
            .unwrap()
            .with_no_client_auth()
            .with_cert_resolver(Arc::new(SingleCertAndKey::from(key)));
        let mut roots = RootCertStore::empty();
        roots.add(made.cert.der().clone()).unwrap();
        let client = ClientConfig::builder_with_provider(provider.into())
            .with_protocol_versions(&[version])
            .unwrap()
            .with_root_certificates(roots)
            .with_no_client_auth();
        (Arc::new(client).into(), server.into(), threads)
    }

    #[test]
    fn no_handshake_signs_on_its_worker() {
        use HandshakeKind::{Full, FullWithHelloRetryRequest as Retried};
        baton_host::run(1, async {
            for (version, group, kind) in
                [(&TLS13, 0, Full), (&TLS13, 1, Retried), (&TLS12, 0, Full)]
            {
                // A narrow pipe brings each hello in pieces.
                for width in [16, 1 << 16] {
                    let (connector, config, threads) = ends(version, group);
                    let ((near, far), handshakes) = (tokio::io::duplex(width), Handshakes::new());
                    let client = async {
                        let name = "baton".try_into().unwrap();
                        let mut stream = connector.connect(name, near).await.unwrap();
                        assert_eq!(stream.get_ref().1.handshake_kind(), Some(kind));
                        stream.read_u8().await.unwrap()
                    };
                    let server = async {
                        let mut stream = handshakes.accept(config, far).await.unwrap();
                        stream.write_u8(7).await.unwrap();
                        stream.flush().await.unwrap();
                    };
                    assert_eq!(futures::join!(client, server).0, 7);
                    assert!(matches!(threads.lock()[..], [it] if it != thread::current().id()));
                }
            }
        });
    }

    #[test]
    fn a_client_that_has_left_costs_no_signature() {
        baton_host::run(1, async {
            let (connector, config, threads) = ends(&TLS13, 0);
            let (near, far) = tokio::io::duplex(1 << 16);
            assert!(connector.connect("baton".try_into().unwrap(), near).now_or_never().is_none());
            assert!(Handshakes::new().accept(config, far).await.is_err());
            assert!(threads.lock().is_empty());
        });
    }
}
