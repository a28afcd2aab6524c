//! Which lost requests can be answered with an error that leaves the session open.
//!
//! No client expects a `BEGIN` or a `SET` to fail, so it may send on without waiting. The rest of its
//! block would then commit statement by statement. But every client is ready for a query to fail.

/// How much of a request's body is looked at.
pub const HEAD: usize = 1 << 10;

const QUERIES: [&[u8]; 8] =
    [b"select", b"insert", b"update", b"delete", b"with", b"copy", b"call", b"merge"];

/// `body` may be only the beginning. In doubt, the answer is no.
pub fn may_fail(kind: u8, body: &[u8]) -> bool {
    let mut fields = body[..body.len().min(HEAD)].splitn(3, |&byte| byte == 0);
    match kind {
        b'Q' => fields.next().is_some_and(is_query),
        b'P' => fields.nth(1).is_some_and(is_query),
        b'B' => fields.nth(2).and_then(count_parameters).is_some_and(|count| count > 0),
        _ => b"dcfS".contains(&kind),
    }
}

/// Their formats come first.
fn count_parameters(bind: &[u8]) -> Option<usize> {
    let count_at =
        |at: usize| Some(usize::from(u16::from_be_bytes(*bind.get(at..)?.first_chunk()?)));
    count_at(2 + 2 * count_at(0)?)
}

fn is_query(text: &[u8]) -> bool {
    let mut text = text.trim_ascii_start();
    // Some libraries put a tag before each query.
    if let Some(comment) = text.strip_prefix(b"/*")
        && let Some(end) = comment.windows(2).position(|it| it == b"*/" || it == b"/*")
        && let Some(rest) = comment[end..].strip_prefix(b"*/")
    {
        text = rest.trim_ascii_start();
    }
    let word = text.split(|byte| !byte.is_ascii_alphabetic()).next();
    word.is_some_and(|word| QUERIES.iter().any(|it| it.eq_ignore_ascii_case(word)))
}

#[cfg(test)]
mod tests {
    use super::may_fail;

    #[test]
    fn only_what_is_surely_a_query_may_fail() {
        assert!(may_fail(b'Q', b"\n Insert INTO") && may_fail(b'P', b"begin\0SELECT(1"));
        assert!(!may_fail(b'Q', b"BEGIN; INSERT") && !may_fail(b'P', b"select\0/**/BEGIN"));
        assert!(may_fail(b'Q', b"/* app */ CALL") && !may_fail(b'Q', b"/* /* */ CALL */ BEGIN"));
        assert!(may_fail(b'B', b"\0pay\0\0\x01\0\x01\0\x01") && !may_fail(b'E', &[0; 5]));
        assert!(!may_fail(b'B', b"\0begin\0\0\x01\0\x01\0\0\0\0"));
    }
}
