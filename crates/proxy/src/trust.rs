//! TLS towards the nodes, and whom the proxy takes for one.

use std::io;
use std::sync::Arc;

use baton_host::TcpStream;
use baton_pgwire::TlsError;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_rustls::rustls::client::Resumption;
use tokio_rustls::rustls::client::danger::{
    HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier,
};
use tokio_rustls::rustls::crypto::{self, WebPkiSupportedAlgorithms};
use tokio_rustls::rustls::pki_types::pem::{self, PemObject};
use tokio_rustls::rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use tokio_rustls::rustls::{
    ClientConfig, DigitallySignedStruct, Error, RootCertStore, SignatureScheme,
};

#[derive(Clone)]
pub struct Trust {
    connector: TlsConnector,
    level: Level,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Level {
    Verified,
    Encrypted,
    Any,
}

impl Trust {
    /// A node must show a certificate for its address from one of these authorities, in PEM.
    pub fn in_authorities(pem: &[u8]) -> Result<Self, TlsError> {
        let mut roots = RootCertStore::empty();
        for certificate in CertificateDer::pem_slice_iter(pem) {
            roots.add(certificate.map_err(TlsError::Certificate)?)?;
        }
        if roots.is_empty() {
            return Err(TlsError::Certificate(pem::Error::NoItemsFound));
        }
        Ok(Self::new(roots, Level::Verified))
    }

    /// A node on another machine must use TLS, with any certificate, as by `sslmode=require`.
    pub fn in_any_certificate() -> Self {
        Self::new(RootCertStore::empty(), Level::Encrypted)
    }

    /// A node need not use TLS. This is for the simulator, which can't repeat a handshake exactly.
    pub fn in_the_network() -> Self {
        Self::new(RootCertStore::empty(), Level::Any)
    }

    fn new(roots: RootCertStore, level: Level) -> Self {
        let provider = baton_pgwire::tls_provider();
        let any = Arc::new(AnyCertificate(provider.signature_verification_algorithms));
        let builder = ClientConfig::builder_with_provider(provider);
        let builder = builder.with_safe_default_protocol_versions().expect("ring has them");
        let mut config = builder.with_root_certificates(roots).with_no_client_auth();
        config.resumption = Resumption::disabled();
        if level != Level::Verified {
            config.dangerous().set_certificate_verifier(any);
        }
        Self { connector: Arc::new(config).into(), level }
    }

    pub(crate) fn verifies(&self) -> bool {
        self.level == Level::Verified
    }

    pub(crate) fn allows_plain(&self, is_local: bool) -> bool {
        self.level == Level::Any || self.level == Level::Encrypted && is_local
    }

    /// Also returns the `tls-server-end-point` of the node's certificate.
    pub(crate) async fn connect(
        &self,
        address: &str,
        socket: TcpStream,
    ) -> io::Result<(TlsStream<TcpStream>, Vec<u8>)> {
        let host = address.rsplit_once(':').map_or(address, |(host, _port)| host);
        let name = ServerName::try_from(host.trim_matches(['[', ']']).to_owned());
        let stream = self.connector.connect(name.map_err(io::Error::other)?, socket).await?;
        let own = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let end_point = own.and_then(|own| baton_pgwire::end_point_of(own));
        Ok((stream, end_point.map_or(Vec::new(), |digest| digest.as_ref().into())))
    }
}

/// It still requires the certificate's key, since a claim is bound to the certificate.
#[derive(Debug)]
struct AnyCertificate(WebPkiSupportedAlgorithms);

impl ServerCertVerifier for AnyCertificate {
    fn verify_server_cert(
        &self,
        _: &CertificateDer<'_>,
        _: &[CertificateDer<'_>],
        _: &ServerName<'_>,
        _: &[u8],
        _: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        Ok(ServerCertVerified::assertion())
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls12_signature(message, certificate, signature, &self.0)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer<'_>,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, Error> {
        crypto::verify_tls13_signature(message, certificate, signature, &self.0)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_schemes()
    }
}
