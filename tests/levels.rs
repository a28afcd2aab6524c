//! Fails when a type that is sent or stored changes without a new level.
//! See `docs/internals/formats.md`.
//!
//! The source is boiled down to *facts*: one for each struct and each variant that serde encodes, and one
//! for each numbered field or code. A release records them in `tests/levels/`, by running this test with
//! `RECORD_LEVEL=1`. From then on none may change, and new ones need a new level.
//!
//! What is encoded by hand has no declaration, so the release also records a digest of each function that
//! lays out bytes. One may be rewritten if its bytes stay the same, which only its author can tell.

#![allow(clippy::disallowed_methods, reason = "it reads the repository")]

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use baton_model::{Level, Levels};
use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::ToTokens;
use syn::{Attribute, Fields, ImplItem, Item};

const ROOT: &str = env!("CARGO_MANIFEST_DIR");
/// What these encode never reaches a cluster's processes or its folders.
const TOOLS: [&str; 5] = ["bench", "compare", "sim", "simhost", "testbed"];

const ALIAS: &str = " stands for ";

/// A function that names one of these lays out bytes, or takes them apart.
const BY_HAND: [&str; 14] = [
    "to_le_bytes",
    "to_be_bytes",
    "from_le_bytes",
    "from_be_bytes",
    "put_number",
    "put_bytes",
    "put_term",
    "take_term",
    "write_tag",
    "write_field",
    "write_integer",
    "take_field",
    "put_record",
    "get_record",
];

type Facts = BTreeSet<String>;

fn text(tokens: impl ToTokens) -> String {
    tokens.to_token_stream().to_string().replace(' ', "")
}

fn words(code: &str) -> impl Iterator<Item = &str> {
    code.split(|c: char| !c.is_alphanumeric() && c != '_')
}

fn attributes(all: &[Attribute], name: &str) -> String {
    all.iter().filter(|it| it.path().is_ident(name)).map(text).collect()
}

/// Postcard sends no names, so only the types of the fields that it sends count, in their order.
fn layout(fields: &Fields) -> String {
    let sent = fields.iter().filter(|field| attributes(&field.attrs, "serde") != "#[serde(skip)]");
    let types = sent.map(|field| attributes(&field.attrs, "serde") + &text(&field.ty));
    types.collect::<Vec<_>>().join(", ")
}

fn add_items(place: &str, items: &[Item], facts: &mut Facts) {
    let is_encoded = |attrs| attributes(attrs, "derive").contains("erialize");
    for item in items {
        match item {
            Item::Struct(it) if is_encoded(&it.attrs) => {
                let options = attributes(&it.attrs, "serde");
                facts.insert(format!("{place} {}{options} ({})", it.ident, layout(&it.fields)));
            }
            Item::Struct(it) => {
                let numbered = it.fields.iter().map(|it| (attributes(&it.attrs, "prost"), &it.ty));
                let numbered = numbered.filter(|(number, _)| !number.is_empty());
                facts.extend(
                    numbered
                        .map(|(number, ty)| format!("{place} {} {number}{}", it.ident, text(ty))),
                );
            }
            Item::Enum(it) if is_encoded(&it.attrs) => {
                for (number, variant) in it.variants.iter().enumerate() {
                    let (name, fields) = (&variant.ident, layout(&variant.fields));
                    facts.insert(format!("{place} {} {number} {name} ({fields})", it.ident));
                }
            }
            Item::Type(it) => {
                facts.insert(format!("{place} {}{ALIAS}{}", it.ident, text(&it.ty)));
            }
            Item::Const(it) if text(&it.ty) == "usize" => {
                facts.insert(format!("{place} {}{ALIAS}{}", it.ident, text(&it.expr)));
            }
            Item::Macro(it) if it.ident.is_none() => {
                let name = text(it.mac.path.segments.last());
                if ["message", "oneof", "codes", "number"].contains(&&*name) {
                    add_declarations(place, it.mac.tokens.clone(), facts);
                }
            }
            Item::Mod(it) if it.ident != "tests" => {
                it.content.iter().for_each(|(_, items)| add_items(place, items, facts));
            }
            _ => {}
        }
    }
}

/// Each pair of braces belongs to the first name or number before it, and commas part what it holds.
fn add_declarations(place: &str, tokens: TokenStream, facts: &mut Facts) {
    let mut words = Vec::<String>::new();
    for token in tokens.into_iter().map(Some).chain([None]) {
        match token {
            Some(TokenTree::Group(it)) if it.delimiter() == Delimiter::Brace => {
                let place = format!("{place} {}", std::mem::take(&mut words)[0]);
                add_declarations(&place, it.stream(), facts);
                facts.insert(place);
            }
            Some(TokenTree::Group(it)) if text(it.stream()).starts_with("doc=") => {
                drop(words.pop())
            }
            Some(token) if text(&token) != "," => words.push(text(token)),
            _ if words.is_empty() => {}
            _ => drop(facts.insert(format!("{place} {}", std::mem::take(&mut words).concat()))),
        }
    }
}

/// An alias, or a constant such as an array's length, counts only if a fact of its crate names it.
fn facts_of(place: &str, sources: &[impl AsRef<str>]) -> Facts {
    let mut all = Facts::new();
    for source in sources {
        add_items(place, &syn::parse_file(source.as_ref()).unwrap().items, &mut all);
    }
    let (mut aliases, facts): (Facts, Facts) = all.into_iter().partition(|it| it.contains(ALIAS));
    let names = BTreeSet::from_iter(facts.iter().flat_map(|it| words(it)));
    aliases.retain(|alias| alias.split(' ').nth(1).is_some_and(|name| names.contains(name)));
    &facts | &aliases
}

/// Each item's name and source, with the functions apart from the constants.
#[derive(Default)]
struct Code {
    functions: Vec<(String, TokenStream)>,
    constants: BTreeMap<String, TokenStream>,
}

impl Code {
    fn add(&mut self, items: &[Item]) {
        for item in items {
            match item {
                Item::Fn(it) if attributes(&it.attrs, "test").is_empty() => {
                    self.functions.push((text(&it.sig.ident), it.block.to_token_stream()))
                }
                Item::Const(it) => {
                    _ = self.constants.insert(text(&it.ident), it.expr.to_token_stream())
                }
                Item::Impl(owner) => owner.items.iter().for_each(|item| match item {
                    ImplItem::Fn(it) => {
                        let name = format!("{}::{}", text(&owner.self_ty), it.sig.ident);
                        self.functions.push((name, it.block.to_token_stream()));
                    }
                    ImplItem::Const(it) => {
                        _ = self.constants.insert(text(&it.ident), it.expr.to_token_stream())
                    }
                    _ => {}
                }),
                Item::Mod(it) if it.ident != "tests" => {
                    it.content.iter().for_each(|it| self.add(&it.1))
                }
                _ => {}
            }
        }
    }
}

/// One fact for each such function, which covers the constants of its file that it names, and one for
/// each constant that is a key or a key's first byte.
fn encoders_of(place: &str, sources: &[impl AsRef<str>]) -> Facts {
    let mut facts = Facts::new();
    for source in sources {
        let mut code = Code::default();
        code.add(&syn::parse_file(source.as_ref()).unwrap().items);
        for (name, body) in &code.functions {
            let mut body = body.to_string();
            let words = BTreeSet::from_iter(words(&body));
            // A backup's objects are found by their names.
            let names_object = place == "backup" && body.contains("}/");
            if names_object || BY_HAND.iter().any(|word| words.contains(word)) {
                body += &String::from_iter(words.iter().map(|it| text(code.constants.get(*it))));
                facts.insert(format!(
                    "{place} {name} {:08x}",
                    baton_model::checksum(body.as_bytes())
                ));
            }
        }
        let constants = code.constants.iter().map(|(name, value)| (name, text(value)));
        let keys = constants.filter(|(_, it)| it.starts_with("b'") || it.starts_with("b\""));
        facts.extend(keys.map(|(name, value)| format!("{place} {name} {value}")));
    }
    facts
}

fn entries(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).into_iter().flatten().map(|entry| entry.unwrap().path()).collect()
}

/// A type is named with its crate alone, so that it can move to another file.
fn facts_of_the_program(facts_of: fn(&str, &[String]) -> Facts) -> Facts {
    let mut facts = Facts::new();
    for folder in entries(&Path::new(ROOT).join("crates")) {
        let name = folder.file_name().unwrap().to_str().unwrap();
        let mut unvisited = Vec::from_iter((!TOOLS.contains(&name)).then(|| folder.join("src")));
        let mut sources = Vec::new();
        while let Some(path) = unvisited.pop() {
            unvisited.extend(entries(&path));
            if path.extension().is_some_and(|it| it == "rs") {
                sources.push(fs::read_to_string(path).unwrap());
            }
        }
        facts.extend(facts_of(name, &sources));
    }
    facts
}

fn faults(released: &Facts, now: &Facts, has_new_level: bool) -> Vec<String> {
    let changed =
        released.difference(now).map(|it| format!("it is released, and has changed: {it}"));
    let added = now.difference(released).filter(|_| !has_new_level);
    changed.chain(added.map(|it| format!("it needs a new level: {it}"))).collect()
}

/// The facts in a file of `tests/levels`, which it first writes if it is told to. `None` until the release.
fn recorded(name: &str, newest: Option<&Facts>, variables: &[&str]) -> Option<Facts> {
    let path = Path::new(ROOT).join(format!("tests/levels/{name}.txt"));
    if let Some(now) = newest.filter(|_| variables.iter().any(|it| std::env::var_os(it).is_some()))
    {
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(&path, String::from_iter(now.iter().map(|fact| format!("{fact}\n")))).unwrap();
    }
    let record = fs::read_to_string(&path).ok();
    let is_unreleased = newest.is_some() && env!("CARGO_PKG_VERSION").ends_with("-dev");
    assert!(
        record.is_some() || is_unreleased,
        "record {path:?} for its release, with RECORD_LEVEL=1"
    );
    Some(record?.lines().map(str::to_owned).collect())
}

#[test]
fn no_released_encoder_changes_unnoticed() {
    let now = facts_of_the_program(encoders_of);
    for sample in [
        "transactions Slip<'a>::encode ",
        "transactions Pending<'a>::encode ",
        "transactions Addition::require ",
        "transactions Shortcut::encode ",
        "transactions Piece::of ",
        "catalog name_key ",
        "catalog STAMP_PREFIX ",
        "backup piece_name ",
        "backup Writer<'a>::end_frame ",
    ] {
        assert!(now.iter().any(|fact| fact.starts_with(sample)), "{sample} was not found");
    }
    let released = recorded("by-hand", Some(&now), &["RECORD_LEVEL", "RECORD_ENCODERS"]);
    let changed = Vec::from_iter(released.iter().flat_map(|it| it.symmetric_difference(&now)));
    assert!(
        changed.is_empty(),
        "other bytes need a new level. If these keep theirs, run with RECORD_ENCODERS=1: {changed:#?}"
    );
}

#[test]
fn an_encoder_is_known_by_its_body_and_its_constants() {
    const RELEASED: &str = "
        const TAG: u8 = 0xC4; const PREFIX: u8 = b'g'; const PATIENCE: u8 = 3;
        impl Slip { fn encode(&self) { out.push(TAG); put_number(out, self.until - self.at); } }
        fn wait() { sleep(PATIENCE) }";
    for (from, to, is_noticed) in [
        ("0xC4", "0xC8", true),
        ("b'g'", "b'h'", true),
        ("self.until - self.at", "self.at", true),
        ("= 3", "= 4", false),
        ("out.push", "/* It comes first. */ out.push", false),
    ] {
        let now = encoders_of("", &[RELEASED.replacen(from, to, 1)]);
        assert_eq!(now != encoders_of("", &[RELEASED]), is_noticed, "{to}");
    }
}

#[test]
fn released_types_change_only_by_growing_at_a_new_level() {
    let (newest, now) = (Levels::SUPPORTED.newest, facts_of_the_program(facts_of));
    for sample in
        ["model View (", "model LifeId(u32)", "storage StoredRecord #", "catalog IndexKind"]
    {
        assert!(now.iter().any(|fact| fact.starts_with(sample)), "{sample} was not found");
    }
    for level in (Level::FIRST.0..=newest.0).map(Level) {
        let record =
            recorded(&level.to_string(), (level == newest).then_some(&now), &["RECORD_LEVEL"]);
        let faults = record.map_or(Vec::new(), |record| faults(&record, &now, level < newest));
        assert!(faults.is_empty(), "level {level}: {faults:#?}");
    }
}

/// A stored view reads a system table's column by its name, as the type that it has today.
#[test]
fn released_columns_of_system_tables_keep_their_types() {
    let tables = include_str!("../crates/sql/src/system/tables.txt");
    let mut now = Facts::new();
    for table in tables.split("\n\n").filter(|it| !it.starts_with('#')) {
        let (name, columns) = table.split_once('\n').unwrap();
        for column in columns.split_whitespace() {
            let column = column.trim_start_matches('*').split(['!', '=']).next().unwrap();
            now.insert(format!("{name} {column}"));
        }
    }
    assert!(now.contains("pg_catalog pg_class 1259 relname:name"));
    let released = recorded("system-columns", Some(&now), &["RECORD_LEVEL"]).unwrap();
    assert_eq!(faults(&released, &now, true), [""; 0]);
}

#[test]
fn each_kind_of_change_is_told_apart() {
    const RELEASED: &str = "
        #[derive(Serialize)] struct Edge { from: u32, to: u64 }
        #[derive(Serialize)] enum Question { Ping, Cancel(u8) }
        #[derive(Serialize)] struct Graph(Edges); type Edges = Vec<Edge>; type Unsent = i8;
        #[derive(Serialize)] struct Waits([u64; WAIT_CLASSES]); const WAIT_CLASSES: usize = 14;
        message! { StoredEdge for Edge { #[prost(uint32, tag = 1)] from: u32, } }
        oneof! { StoredQuestion in question for Question { 1 => Ping [Question::Ping] {} } }
        codes! { Kind { Plain = 0, Unique = 1 } }";
    let [harmless, growth, breakage] = [[true, true], [false, true], [false, false]];
    for (from, to, passes) in [
        ("struct Edge { from", "/** A wait. */ struct Edge { waiter", harmless),
        ("StoredEdge for", "/** A wait. */ StoredEdge for", harmless),
        ("Unsent = i8", "Unsent = i16", harmless),
        ("Cancel(u8)", "Cancel(u8), Release", growth),
        ("from: u32, }", "from: u32, #[prost(uint64, tag = 2)] to: u64, }", growth),
        ("{} }", "{} 2 => Pong [Question::Pong] {} }", growth),
        ("Unique = 1", "Unique = 1, Primary = 2", growth),
        ("to: u64 }", "to: u64, since: u64 }", breakage),
        ("from: u32, to: u64", "to: u64, from: u32", breakage),
        ("Ping, Cancel", "Ping, Release, Cancel", breakage),
        ("Vec<Edge>", "Option<Edge>", breakage),
        ("usize = 14", "usize = 15", breakage),
        ("tag = 1", "tag = 2", breakage),
        ("1 => Ping", "2 => Ping", breakage),
        ("Unique = 1", "Unique = 2", breakage),
    ] {
        assert!(RELEASED.contains(from), "{from}");
        let (released, now) =
            (facts_of("", &[RELEASED]), facts_of("", &[RELEASED.replacen(from, to, 1)]));
        let verdicts = [false, true].map(|is_new| faults(&released, &now, is_new).is_empty());
        assert_eq!(verdicts, passes, "{to}");
    }
}
