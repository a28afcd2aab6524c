# Numbered fields for catalog and control records

**The problem.** The types that the program works with were stored by position, with postcard. So each new field had needed a trick: three zeros appended to every record of catalog format 1,
a collation and an operator class in the spare bits of two booleans, an empty string as an escape before stored SQL, and three functions that padded old control records.
Functions, triggers, composite types and a map of block servers would each have needed another.

**The limit.** None of this is on a transaction's path. A definition is decoded once for each node and version. The control record is written in each change of view, where its size counts,
since only 128 KiB are reserved for it on a full disk.

**Options.** These were weighed on paper, and only the last was built.

| Option | Why not |
| --- | --- |
| A version number for each struct, with postcard | Every change keeps a frozen copy of the struct and of everything above it |
| `prost` derives on the program's own types | Those have `Arc`, `usize`, maps, ranges and enums with fields, none of which `prost` takes |
| `prost` messages with conversions written by hand, and frozen serde structs for the old formats | Each of about 70 types is then spelled out four times |
| `minicbor`, whose derive numbers the fields of any type | The least code for today's format. But the stored format is then scattered over the program's types again, and the old formats still need frozen copies |
| `prost` messages that a macro declares with their conversions | Chosen |

The macros destructure the program's type, so a field that has no number does not compile. Each variant of an enum is a message of its own, so it can gain fields too.

**Old formats.** Postcard writes unsigned numbers of every width alike, and adds nothing for a struct, a tuple or a map. So an old record can be read straight into today's messages, given only
the old order of their fields. That made the two `legacy` modules lists of names, plus the five tricks written out as what they are. They never need to change: a new field is simply left empty, as it is for an older
record of the new format.

**The buckets** of a view are two packed lists. As messages, each would take 6 to 11 bytes, and the record holds up to two views of 4,096, which is too near the reserve. That is arithmetic, not a measurement.

**The version of SQL's rules.** Four keys used to say which of four lists of suspects the whole database had been checked for. Now each index and generated column records the rules that computed it,
and one key says that the pass has run. Everything from 0.6 and before counts as unrecorded, and is checked once more. Trusting the mark of 0.6.0 would have saved that read, but
[its upgrade could give up on a generated column without a trace](bugs/upgrade-gives-up-on-generated-values.md).

**Old SQL.** The parser's and the binder's rules for old text are in `legacy` modules too. The binder asks its module at four places. The grammar still has ten branches for the SQL of release 0.1,
which rank operators and take names as that release did, in the middle of parsing. Taking those out would mean a second, frozen copy of the expression grammar.

**Tests.** `tests/cli/definitions` is a backup by 0.6.0 with each kind of definition, and the answers that 0.6.0 gave about them. They are asked of the old records, and again after the records have been rewritten.
The control record has a sample with every field set, in format 6 and in today's.
