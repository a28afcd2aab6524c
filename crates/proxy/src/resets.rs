//! Finds the exchanges that a stopping proxy still passes on: those that only reset a session.

use baton_pgwire::decode;
use baton_sql::is_reset_text;

use crate::session::Session;

#[derive(PartialEq, Eq)]
pub enum Next {
    /// An exchange of so many bytes.
    Reset(usize),
    /// The client has prepared a reset, and sends the rest of the exchange once that is answered.
    Preparation,
    Other,
    Incomplete,
}

/// What the first exchange among a client's `bytes` is, if its session has no unanswered request.
pub fn judge(session: &Session, bytes: &[u8]) -> Next {
    let (mut rest, mut parsed) = (bytes.into(), Vec::new());
    let mut has_bound = false;
    loop {
        let (kind, mut body) = match decode::frame(&mut rest, decode::session_limit) {
            Ok(Some(frame)) => frame,
            Ok(None) => return Next::Incomplete,
            Err(_) => return Next::Other,
        };
        let (first, second) = (body.string().ok(), body.string().ok());
        let belongs = match kind {
            b'Q' => first.is_some_and(|text| is_reset_text(&text)),
            b'P' => {
                parsed.extend(first);
                second.is_some_and(|text| is_reset_text(&text))
            }
            b'B' => second.is_some_and(|statement| {
                parsed.contains(&statement)
                    || session.text_of(&statement).is_some_and(|it| is_reset_text(it.as_bytes()))
            }),
            b'D' | b'E' => has_bound || !parsed.is_empty(),
            // These run nothing, and drivers end a call with them.
            b'C' | b'H' | b'S' => true,
            _ => false,
        };
        has_bound |= kind == b'B';
        if !belongs {
            return Next::Other;
        } else if matches!(kind, b'Q' | b'S') {
            return Next::Reset(bytes.len() - rest.len());
        } else if kind == b'H'
            && !has_bound
            && !parsed.is_empty()
            && rest.is_empty()
            && !baton_host::planted!("proxy-awaits-a-flushed-reset")
        {
            return Next::Preparation;
        }
    }
}
