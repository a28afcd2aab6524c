//! What a proxy and a node say to each other, so that a session outlasts its node.
//!
//! They speak the PostgreSQL protocol, with a startup option ([`Hello`]) and one more type of message
//! ([`FromNode`], [`FromProxy`]). The proxy knows nothing of SQL or transactions. It keeps what the
//! node gives it, and hands that to the next node, which alone decides what the client hears.
//!
//! Once a client has got `AuthenticationOk`, these rules hold:
//!
//! 1. **Replies count only with their note.** Each flush of the node ends with a [`Note`], and the
//!    proxy passes replies on only when that has come. So the last note says exactly what the
//!    client has seen. Past [`HELD_BYTES`], or if it is short of memory, the proxy may pass them on
//!    sooner, but must then reset the client if the note never comes.
//! 2. **The proxy keeps every request that no note has answered,** or a [`Gap`] in its place. It
//!    [tells the node](FromProxy::Unkept) of that beforehand. Such requests never go as an errand, whose
//!    receipt is too short to answer them by itself.
//! 3. **Nothing commits under an ID that was not echoed.** Each note promises the ID of the session's
//!    next commit. So the last echo names the only commit whose reply can have been lost.
//! 4. **Only [`FromNode::End`] ends a session.** After any other end of a connection, even a refusal,
//!    the proxy drops the replies that it holds and resumes the session on some node.
//! 5. **A node that resumes a session first ends the old one, then settles the echoed ID, and only
//!    then runs anything.** So the proxy may resume whenever it likes, and a false suspicion is
//!    harmless. **It also waits for the echo of its first note,** since the proxy may have given it up.
//!    Until then it runs no request or timer, and ends the session for good only on an echo or a goodbye.
//!
//! From level 3 on, those connections are channels of a few *trunks* ([`Hello::Trunk`], [`Frame`]):
//!
//! 6. **A channel is sent no more than its credit, which comes back only as its bytes are read.** So each end
//!    can always take in all of a trunk, in bounded memory, and a channel that is not read holds up no other.
//! 7. **A trunk's end is the end of each of its channels,** to which rule 4 applies. No channel outlives its
//!    trunk, and none learns more from the loss than a connection would.
//!
//! `baton finalize` knows of no proxies, so these messages are written at the newest level that the proxy
//! and the node share. What the proxy only keeps for the next node is written at the view's.
//!
//! Any client can speak this protocol, so a node believes nothing in it that would widen a role's rights.

mod hello;
mod key;
mod messages;

pub use hello::{Hello, OPTION, PLAIN};
pub use key::{Challenge, ProxyKey, PublicKey};
pub use messages::{
    Blob, Claim, Entry, Frame, FromNode, FromProxy, Gap, Mobility, Node, Note, Resume, Seat,
    Shares, View,
};
use serde::{Deserialize, Serialize};

/// The type byte of these messages, in both directions. A proxy must refuse it from its clients.
pub const KIND: u8 = b'!';
/// How often a watcher hears from its node, even with nothing new.
pub const BEAT: std::time::Duration = std::time::Duration::from_millis(100);
/// A proxy begins to resume even an idle session within this time, once some node takes sessions.
pub const LONGEST_DELAY: std::time::Duration = std::time::Duration::from_millis(2500);
/// How many bytes of replies a proxy holds back for their note. Only a huge row makes a longer flush.
pub const HELD_BYTES: usize = 256 << 10;
/// A proxy begins to send no request that lies further than this beyond the last position that the
/// node has answered or [taken](FromNode::Taken).
pub const WINDOW_BYTES: u64 = 2 << 20;
/// The most that a proxy keeps of a session's requests. A resumption repeats them all, whatever the window.
pub const MAX_KEPT_BYTES: usize = 4 * WINDOW_BYTES as usize;
/// By those two limits, no request begins further than this ahead of what a node has decoded. The rest
/// is room for the proxy's own messages, which can be several times as long as short requests. This and
/// one request bound what a node must read to find an echo.
pub const MAX_LEAD_BYTES: usize = 2 * MAX_KEPT_BYTES;
/// The most that the keys and values of a session's state add up to. A session with more can't move.
pub const MAX_STATE_BYTES: usize = 4 << 20;
/// The longest body of a [`Note`] or a [`Resume`]. All other messages are far shorter.
pub const MAX_MESSAGE_BYTES: usize = 2 * MAX_STATE_BYTES + (64 << 10);
/// What each end of a channel may send before any of it has been read, apart from loans.
pub const CREDIT_BYTES: usize = 32 << 10;
/// The same with all of its loans.
pub const MAX_CREDIT_BYTES: usize = 512 << 10;

/// Appends a whole message, with its type and its length.
pub fn encode(message: &impl Serialize, out: &mut Vec<u8>) {
    let start = out.len();
    out.extend([KIND, 0, 0, 0, 0]);
    baton_wire::encode(message, out);
    let length = (out.len() - start - 1) as u32;
    out[start + 1..start + 5].copy_from_slice(&length.to_be_bytes());
}

/// Reads the body of a message. `None` if it is malformed.
pub fn decode<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Option<T> {
    baton_wire::decode(body).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_is_framed_as_postgresql_frames_its_own() {
        let mut out = b"before".to_vec();
        encode(&FromProxy::Echo(300), &mut out);
        let (header, body) = out[6..].split_at(5);
        assert_eq!(header, [KIND, 0, 0, 0, 4 + body.len() as u8]);
        assert_eq!(decode(body), Some(FromProxy::Echo(300)));
        assert_eq!(decode::<FromProxy>(&body[..2]), None);
    }

    #[test]
    fn a_hello_survives_as_a_startup_option() {
        let client = Some("10.0.0.1:4000".parse().unwrap());
        let hello = Hello::LogIn {
            key: PublicKey([7; 32]),
            has_voucher: false,
            client,
            end_point: Some(vec![0; 32]),
        };
        assert_eq!(Hello::parse(&hello.to_string()), Some(Ok(hello)));
        assert_eq!(Hello::parse("yes"), None);
    }

    #[test]
    fn a_proof_holds_for_one_key_one_challenge_and_one_certificate() {
        baton_simhost::run(1, async {
            let (key, challenge) = (ProxyKey::generate(), Challenge::generate());
            let proof = key.prove(challenge, b"node");
            assert!(key.public().accepts(&proof, challenge, b"node"));
            assert!(!key.public().accepts(&proof, challenge, b"impostor"));
            assert!(!key.public().accepts(&proof, Challenge::generate(), b"node"));
            assert!(!ProxyKey::generate().public().accepts(&proof, challenge, b"node"));
        });
    }
}
