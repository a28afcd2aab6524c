//! `COPY` in both directions, with every option, and with files that are sometimes damaged.

use super::schema::FIXED;
use super::{Generator, Statement};

const TEXT: &str = "| (DELIMITER ';')| (NULL 'nil')| (HEADER)| (FORMAT text, NULL '')\
    | WITH DELIMITER ';' NULL AS 'nil'";
const CSV: &str = " CSV| CSV HEADER| (FORMAT csv, DELIMITER ';', NULL 'nil')\
    | (FORMAT csv, QUOTE '''')| (FORMAT csv, ESCAPE '\\')";
const CSV_IN: &str = " (FORMAT csv, HEADER match)| (FORMAT csv, FORCE_NULL (code))\
    | (FORMAT csv, ENCODING 'UTF8', FORCE_NOT_NULL (id))";
const OUT: &str = " (FORMAT binary)| (FORMAT csv, FORCE_QUOTE *)| CSV FORCE QUOTE id, code";
const DAMAGE: &str = "\u{feff}|\"|\\|\r|\n|\t|,|\n\\.\n|x|\\x41|\\N| ";
/// CSV's quotes make data of these in every release of PostgreSQL.
const MARKERS: &str = "\\.|\n\\.|\\.\n|\n\\.\n|a\r\n\\.\r\nb";

impl Generator {
    pub(super) fn copy_out(&mut self) {
        let choices = self.pick(&[TEXT, CSV, OUT]);
        let (options, table) = (self.one_of(choices), self.any_table());
        // An array's binary form has a flag that PostgreSQL may set without need.
        let mut columns = table.terms();
        columns.retain(|column| !column.ty.ends_with("[]") || !options.contains("binary"));
        let query = format!("SELECT {} FROM {} ORDER BY id", super::list(&columns), table.name);
        self.command(format!("COPY ({query}) TO STDOUT{options}"));
    }

    pub(super) fn copy_in(&mut self) {
        let choices = self.pick(&[TEXT, TEXT, CSV, CSV_IN]);
        let (table, options) = (self.any_table(), self.one_of(choices));
        let (has, is_csv) = (|option: &str| options.contains(option), choices != TEXT);
        let [delimiter, null] = if is_csv { [",", ""] } else { ["\t", "\\N"] };
        let delimiter = if has(";") { ";" } else { delimiter };
        let null = options
            .split_once("NULL ")
            .and_then(|(_, rest)| rest.split('\'').nth(1))
            .unwrap_or(null);
        let quote = if has("QUOTE") { "'" } else { "\"" };
        let field = |text: String| match is_csv {
            false => text.replace('\\', "\\\\"),
            true if has("ESCAPE") => {
                format!("\"{}\"", text.replace('\\', "\\\\").replace('"', "\\\""))
            }
            true => format!("{quote}{}{quote}", text.replace(quote, &quote.repeat(2))),
        };
        let names = table.columns.iter().map(|column| column.name.clone());
        let mut lines = Vec::from_iter(has("HEADER").then(|| names.collect::<Vec<_>>()));
        for _ in 0..self.random.usize(1..4) {
            // Far from all other keys, since a file with two faults may get either error.
            self.names += 1;
            let keys = [(5000 + self.names).to_string(), null.into(), null.into()];
            let rest = table.columns[FIXED..].iter().map(|column| match self.random.u8(..10) {
                _ if column.is_constrained => field(self.text_of(column.ty)),
                0 => null.into(),
                1..4 if is_csv && column.ty == "text" => field(self.one_of(MARKERS).into()),
                4 if is_csv && column.ty == "text" => "\\.".into(),
                _ => field(self.text_of(column.ty)),
            });
            lines.push(keys.into_iter().chain(rest).collect());
        }
        let newline = self.one_of("\n|\n|\r\n|\r");
        let lines: Vec<_> = lines.iter().map(|line| line.join(delimiter)).collect();
        let mut data = lines.join(newline) + if self.chance(80) { newline } else { "" };
        if self.chance(25) {
            let edges: Vec<_> =
                data.match_indices([delimiter.as_bytes()[0].into(), '\n']).collect();
            let at = if self.chance(20) { 0 } else { self.pick(&edges).0 };
            let damage = self.one_of(DAMAGE);
            // Baton reads a bare end marker amid CSV as PostgreSQL 18 does, and not as 15.
            if !(is_csv && damage.contains("\\.")) {
                data.insert_str(at, damage);
            }
        } else if data.ends_with(newline) && self.chance(15) {
            data += &format!("\\.{newline}");
        }
        let sql = format!("COPY {} FROM STDIN{options}", table.name);
        self.statements.push(Statement { input: Some(data), ..Statement::plain(sql) });
        // This shows what was loaded, and keeps joins from growing to millions of rows.
        self.command(format!("DELETE FROM {} WHERE id >= 5000 RETURNING *", table.name));
    }
}
