//! Authorities, certificates and revocation lists, and a client that shows them.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use baton_host::TcpStream;
use baton_pgwire::Tls;
use rcgen::{
    BasicConstraints, CertificateParams, CertificateRevocationListParams, DnType, IsCa, Issuer,
    KeyIdMethod, KeyPair, RevokedCertParams, date_time_ymd,
};
use tokio::io::AsyncReadExt;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

use crate::raw::{Raw, SSL_REQUEST, opening};

pub struct Party {
    params: CertificateParams,
    key: KeyPair,
    pub pem: String,
}

impl Party {
    /// With no `issuer`, it signs itself.
    pub fn new(
        name: &str,
        issuer: Option<&Self>,
        change: impl FnOnce(&mut CertificateParams),
    ) -> Self {
        static SERIAL: AtomicU64 = AtomicU64::new(120);
        let mut params = CertificateParams::new(["db".into()]).unwrap();
        params.distinguished_name.push(DnType::CommonName, name);
        params.serial_number = Some(SERIAL.fetch_add(1, Ordering::Relaxed).into());
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        change(&mut params);
        let key = KeyPair::generate().unwrap();
        let made = match issuer {
            Some(issuer) => params.signed_by(&key, &issuer.as_issuer()),
            None => params.self_signed(&key),
        };
        Self { pem: made.unwrap().pem(), params, key }
    }

    pub fn authority(name: &str, issuer: Option<&Self>) -> Self {
        Self::new(name, issuer, signing)
    }

    pub fn client(&self) -> Self {
        Self::new("baton", Some(self), |_| {})
    }

    /// The same key, which signs as if its certificate said otherwise.
    pub fn posing(&self, change: impl FnOnce(&mut CertificateParams)) -> Self {
        let (mut params, key) = (self.params.clone(), self.key.serialize_pem());
        change(&mut params);
        Self { params, key: KeyPair::from_pem(&key).unwrap(), pem: self.pem.clone() }
    }

    fn as_issuer(&self) -> Issuer<'_, &KeyPair> {
        Issuer::from_params(&self.params, &self.key)
    }

    /// A list that was issued on one day of a month long past, and holds `until` a year.
    pub fn list_until(&self, day: u8, until: i32, revoked: &[&Self]) -> String {
        self.list_between((2020, day), until, revoked)
    }

    /// A list that holds from a day in a year's January.
    pub fn list_between(&self, (year, day): (i32, u8), until: i32, revoked: &[&Self]) -> String {
        let this_update = date_time_ymd(year, 1, day);
        let entry = |party: &&Self| RevokedCertParams {
            serial_number: party.params.serial_number.clone().unwrap(),
            revocation_time: this_update,
            reason_code: None,
            invalidity_date: None,
        };
        let list = CertificateRevocationListParams {
            this_update,
            next_update: date_time_ymd(until, 1, 1),
            crl_number: u64::from(day).into(),
            issuing_distribution_point: None,
            revoked_certs: revoked.iter().map(entry).collect(),
            key_identifier_method: KeyIdMethod::Sha256,
        };
        list.signed_by(&self.as_issuer()).unwrap().pem().unwrap()
    }

    pub fn list(&self, day: u8, revoked: &[&Self]) -> String {
        self.list_until(day, 4000, revoked)
    }

    pub fn showing(&self, others: &[&Self]) -> Tls {
        let chain: String = [self].iter().chain(others).map(|it| it.pem.as_str()).collect();
        Tls::from_pem(chain.as_bytes(), self.key.serialize_pem().as_bytes()).unwrap()
    }
}

pub fn signing(params: &mut CertificateParams) {
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
}

pub fn expired(params: &mut CertificateParams) {
    signing(params);
    params.not_after = date_time_ymd(2021, 1, 1);
}

/// A connection that takes any certificate for the server's.
pub async fn encrypted(address: SocketAddr, own: Option<&Tls>) -> Raw<TlsStream<TcpStream>> {
    let mut client = Raw::connect(address).await;
    client.send(&opening(SSL_REQUEST, b"")).await;
    assert_eq!(client.0.read_u8().await.unwrap(), b'S');
    let mut config = baton_pgwire::tls_client(None);
    own.inspect(|own| own.current().show_in(&mut config));
    let connector = TlsConnector::from(Arc::new(config));
    Raw(connector.connect("db".try_into().unwrap(), client.0).await.unwrap())
}
