//! The startup option, by which a proxy says what a connection is for.

use std::fmt;
use std::net::SocketAddr;

use base64::Engine;
use base64::engine::general_purpose::STANDARD as BASE64;
use baton_model::{Level, Levels, WrongLevel};
use serde::{Deserialize, Serialize};

use crate::{Blob, PublicKey};

/// The option's name. A proxy must drop it from its clients' startup packets.
pub const OPTION: &str = "_pq_.baton";
/// The parameter by which a proxy says that it will only pass a replication connection's bytes on. A node of
/// 0.8.0 takes it for a setting, and so still says why it refuses the connection.
pub const PLAIN: &str = "baton.plain_relay";

/// The option's value, as `Display` spells it. That begins with the proxy's levels in every release.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hello {
    /// The other parameters are a client's, whose log-in the proxy relays as it is.
    LogIn {
        /// Only its holder can resume the session.
        key: PublicKey,
        /// Another node began this log-in, and gave a voucher. This one then sends a challenge, and
        /// takes its nonce from the proxy's claim. Otherwise it sends a voucher for a new nonce.
        has_voucher: bool,
        /// It is only shown, as `application_name` is.
        client: Option<SocketAddr>,
        /// The `tls-server-end-point` of the certificate that the client was shown. The node offers
        /// channel binding only if that is its own certificate, or one that its operator has listed.
        end_point: Option<Vec<u8>>,
    },
    /// It needs no other parameter. The node sends a challenge, and waits as long as it does for a
    /// log-in. The proxy sends a claim, a resume and the requests that it has kept, without waiting.
    Resume,
    /// It needs no other parameter. The node sends its view at once and at each change, and
    /// otherwise a probe every 100 ms. It goes on for as long as it would wait for a log-in, and then
    /// while it has sessions with this key.
    Watch(PublicKey),
    /// It needs no other parameter, and goes only to a node that has [offered](crate::FromNode::Trunks) it.
    /// The node sends a challenge, which the proxy answers with a claim that has no ticket. Then both send
    /// only [`Frame`](crate::Frame)s. Each channel begins with a startup packet or a cancel request. It gets no
    /// challenge, and a claim on it needs no proof, but must have a ticket for this key.
    Trunk(PublicKey),
}

impl Hello {
    /// Whether both this process and the proxy that sent this value have this level.
    pub fn is_of_level(value: &str, level: Level) -> bool {
        let levels = |bytes: Vec<u8>| crate::decode::<(Levels, Blob<'_>)>(&bytes).map(|it| it.0);
        let theirs = BASE64.decode(value).ok().and_then(levels);
        theirs.is_some_and(|it| it.newest.min(Levels::ours().newest) >= level)
    }

    /// `None` if it is malformed. The error is worded for the proxy, which has no level in common with
    /// this process.
    pub fn parse(value: &str) -> Option<Result<Self, WrongLevel>> {
        let bytes = BASE64.decode(value).ok()?;
        let (levels, Blob(hello)): (Levels, _) = crate::decode(&bytes)?;
        levels.require_any(Levels::ours(), "the node").map(|()| crate::decode(hello)).transpose()
    }
}

impl fmt::Display for Hello {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (mut hello, mut encoded) = (Vec::new(), Vec::new());
        baton_wire::encode(self, &mut hello);
        baton_wire::encode(&(Levels::ours(), Blob(&hello)), &mut encoded);
        f.write_str(&BASE64.encode(encoded))
    }
}
