# A rule with quotes was accepted, and matched nobody

**Found by:** the tester of rights, log-ins and the audit log, and the tester of other tools. The rest came from a comparison with PostgreSQL 18.

**Cases:** `rights/rule-for-a-quoted-group-never-matches`, `abroad/quoted-pattern-never-matches`

**How it showed:** `host all +"night shift" all reject` and `host all "/^temp_[0-9]{1,3}$" all reject` kept nobody out. Also:

- `""` within quotes was dropped, `@"file"` was taken for a name, `"all"` for every address, and `010.0.0.0/8` for decimal.
- A backslash at the end of a comment didn't join the next line to it, and one in a rule was refused, as was a byte-order mark.
- A database's name of over 63 bytes was matched uncut, and a role with such a name could not log in by it.

**Cause:** The rules had a tokenizer of their own, in which a quote anywhere made a word a plain name.

**Fix:** `rules/words.rs` follows PostgreSQL's reading. What would match nobody here is refused: a pattern, a file, a name that is too long,
and an invisible character. So is a rule that a comment swallows, since 0.9.0 obeyed it and PostgreSQL doesn't. A client's names are cut once,
in `Startup::names`.

Random files with quotes, commas, continuations, CRLF, byte-order marks and odd blanks were given to a real node and to PostgreSQL 18, with 14 clients
for each. 0.9.0 accepted 35 of 768, and differed on 17 of those. Now 196 of 839 are accepted, and none differs.

**Test:** `an_odd_rule_means_what_it_means_to_postgresql`, `a_rule_that_could_be_misread_is_refused_with_its_line` and
`a_long_name_is_cut_before_the_rules_see_it` in `crates/pgwire/tests/protocol/rules.rs`.

**Cost:** Some files that 0.9.0 took now keep a node from starting. The error names the line.
