//! How much two runs of bytes have in common at either end, found a word at a time.

pub fn common_prefix(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_chunks::<8>().0.iter().zip(b.as_chunks::<8>().0);
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    whole + a[whole..].iter().zip(&b[whole..]).take_while(|(a, b)| a == b).count()
}

pub fn common_suffix(a: &[u8], b: &[u8]) -> usize {
    let words = a.as_rchunks::<8>().1.iter().rev().zip(b.as_rchunks::<8>().1.iter().rev());
    let whole = 8 * words.take_while(|(a, b)| a == b).count();
    let [a, b] = [a, b].map(|it| it[..it.len() - whole].iter().rev());
    whole + a.zip(b).take_while(|(a, b)| a == b).count()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_stop_at_the_one_byte_that_differs_or_at_the_shorter_end() {
        let bytes = Vec::from_iter(0..30);
        for at in 0..bytes.len() {
            let mut other = bytes.clone();
            other[at] = 99;
            assert_eq!(common_prefix(&bytes, &other), at);
            assert_eq!(common_suffix(&bytes, &other), bytes.len() - at - 1);
            assert_eq!(common_prefix(&bytes, &bytes[..at]), at);
            assert_eq!(common_suffix(&bytes[at..], &bytes), bytes.len() - at);
        }
    }
}
