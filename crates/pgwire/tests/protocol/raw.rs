//! A client that sends exactly the bytes that a test gives it.

use std::net::SocketAddr;

use baton_host::TcpStream;
use postgres_protocol::authentication::sasl::{ChannelBinding, ScramSha256};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::PASSWORD;

pub const SSL_REQUEST: u32 = 80_877_103;

pub struct Raw<S = TcpStream>(pub S);

pub fn opening(code: u32, body: &[u8]) -> Vec<u8> {
    [&(8 + body.len() as u32).to_be_bytes(), &code.to_be_bytes(), body].concat()
}

pub fn startup(user: &str) -> Vec<u8> {
    opening(3 << 16, format!("user\0{user}\0database\0baton\0\0").as_bytes())
}

pub fn message(kind: u8, body: &[u8]) -> Vec<u8> {
    [&[kind][..], &(4 + body.len() as u32).to_be_bytes(), body].concat()
}

pub fn query(sql: &str) -> Vec<u8> {
    message(b'Q', format!("{sql}\0").as_bytes())
}

/// Parse, Bind and Execute, of the unnamed statement and portal.
pub fn extended(sql: &str) -> Vec<u8> {
    let parse = message(b'P', format!("\0{sql}\0\0\0").as_bytes());
    [parse, message(b'B', &[0; 8]), message(b'E', &[0; 5])].concat()
}

pub fn sync() -> Vec<u8> {
    message(b'S', b"")
}

/// A message as a word: its type, with the code of an error, the text of a one-column row, the
/// payload of a notification or the status of a `ReadyForQuery`.
pub fn word(kind: u8, body: &[u8]) -> String {
    let detail = match kind {
        b'E' => &body.split(|&byte| byte == 0).find(|field| field[0] == b'C').unwrap()[1..],
        b'D' => &body[6..],
        b'Z' => body,
        b'A' => body[4..].split(|&byte| byte == 0).nth(1).unwrap(),
        _ => return char::from(kind).into(),
    };
    format!("{}({})", char::from(kind), String::from_utf8_lossy(detail))
}

impl Raw {
    pub async fn connect(address: SocketAddr) -> Self {
        Self(baton_host::connect(address).await.unwrap())
    }

    pub async fn session(address: SocketAddr) -> Self {
        let mut client = Self::connect(address).await;
        let greeting = client.log_in("baton", PASSWORD, None).await;
        assert!(greeting.contains(" K ") && greeting.ends_with("Z(I)"), "{greeting}");
        client
    }
}

impl<S: AsyncRead + AsyncWrite + Unpin> Raw<S> {
    pub async fn send(&mut self, bytes: &[u8]) {
        self.0.write_all(bytes).await.unwrap();
        self.0.flush().await.unwrap();
    }

    pub async fn receive(&mut self) -> Option<(u8, Vec<u8>)> {
        let kind = self.0.read_u8().await.ok()?;
        let mut body = vec![0; self.0.read_u32().await.ok()? as usize - 4];
        self.0.read_exact(&mut body).await.ok()?;
        Some((kind, body))
    }

    /// The replies up to the next that asks for input, or up to the end of the connection.
    pub async fn replies(&mut self) -> String {
        let mut words = Vec::new();
        loop {
            let reply = self.receive().await;
            words.push(reply.as_ref().map_or("closed".into(), |(kind, body)| word(*kind, body)));
            if reply.is_none_or(|(kind, _)| b"ZG".contains(&kind)) {
                return words.join(" ");
            }
        }
    }

    pub async fn ask(&mut self, bytes: &[u8]) -> String {
        self.send(bytes).await;
        self.replies().await
    }

    /// Logs in, binding to the channel if `end_point` is given, and returns the last replies.
    pub async fn log_in(&mut self, user: &str, password: &str, end_point: Option<&[u8]>) -> String {
        self.send(&startup(user)).await;
        self.prove(password, end_point).await
    }

    /// Goes on from the startup packet.
    pub async fn prove(&mut self, password: &str, end_point: Option<&[u8]>) -> String {
        match self.authenticate(password, end_point).await {
            Ok(()) => self.replies().await,
            Err(refusal) => refusal,
        }
    }

    pub async fn authenticate(
        &mut self,
        password: &str,
        end_point: Option<&[u8]>,
    ) -> Result<(), String> {
        assert_eq!(self.receive().await.unwrap().0, b'R');
        let (name, binding) = match end_point {
            Some(hash) => ("SCRAM-SHA-256-PLUS", ChannelBinding::tls_server_end_point(hash.into())),
            None => ("SCRAM-SHA-256", ChannelBinding::unsupported()),
        };
        let mut scram = ScramSha256::new(password.as_bytes(), binding);
        let len = (scram.message().len() as u32).to_be_bytes();
        self.send(&message(b'p', &[name.as_bytes(), &[0], &len, scram.message()].concat())).await;
        scram.update(&self.sasl_step().await?).unwrap();
        self.send(&message(b'p', scram.message())).await;
        scram.finish(&self.sasl_step().await?).unwrap();
        Ok(())
    }

    async fn sasl_step(&mut self) -> Result<Vec<u8>, String> {
        match self.receive().await.unwrap() {
            (b'R', body) => Ok(body[4..].into()),
            (kind, body) => Err(word(kind, &body)),
        }
    }
}
