//! Marks the tests of open bugs. `tests/tidy.rs` ties each mark to a known issue.

use proc_macro::TokenStream;

/// `#[open_bug("NAME", "words")]` says that a test shows the bug in `journal/bugs/NAME.md`.
///
/// The test must panic with those words, so a failed set-up doesn't count, and a fix makes it fail
/// until the mark is taken off.
#[proc_macro_attribute]
pub fn open_bug(arguments: TokenStream, test: TokenStream) -> TokenStream {
    let [_name, _comma, words, ..] = &Vec::from_iter(arguments)[..] else {
        panic!("give the name of the bug's file, and the words that its test fails with")
    };
    let mark: TokenStream =
        format!("#[should_panic(expected = {words})]").parse().expect("it is an attribute");
    mark.into_iter().chain(test).collect()
}
