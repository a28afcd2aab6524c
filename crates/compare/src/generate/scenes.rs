//! Cursors, locks, settings, migrations and catalog queries, from the lines of `scenes.txt`.

use super::{Generator, schema_of};

impl Generator {
    fn scene(&mut self, kind: &str) {
        let mut paragraphs = include_str!("scenes.txt").split("\n\n");
        let lines = paragraphs.find_map(|text| text.strip_prefix(kind)).expect("a known kind");
        let line = self.pick(&lines.trim().lines().collect::<Vec<_>>());
        let (table, home) = (self.any_table().name, schema_of(self.seed));
        self.subqueries = 0;
        let types = self.several(1, 3, Self::ordered_type);
        let query = self.typed_select(&types, &[]) + &self.ordering(types.len());
        let text = self.fill(line, "int4", &[], 0).replace("@t", &table).replace("@h", &home);
        let text = text.replace("@s", &self.other_schema()).replace("@n", &self.seed.to_string());
        for sql in text.replace("@q", &query).split(";; ") {
            self.command(sql);
        }
    }

    pub(super) fn other_schema(&self) -> String {
        schema_of(self.seed) + "_other"
    }

    pub(super) fn session_scene(&mut self) {
        self.scene("session");
    }

    /// Changes a small table a few times, perhaps in a transaction, and looks at it after each.
    pub(super) fn migration(&mut self) {
        self.scene("start");
        for _ in 0..6 {
            let end = self.one_of("||||||COMMIT|ROLLBACK");
            if !end.is_empty() {
                self.command("BEGIN");
            }
            self.scene("migration");
            if !end.is_empty() {
                self.scene("look");
                self.command(end);
            }
            self.several(5, 9, |this| this.scene("look"));
        }
    }
}
