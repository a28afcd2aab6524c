//! Draws a race: a payment that waits for a row, while the row's holder does something to it.

use baton_simhost::random::{one_in, pick};

const COLUMNS: &str = "id int, number int, owner text, balance int CHECK (balance >= 0)";

/// The holder's statement before the payment comes, and those before it ends. The first holds Bob's row.
const HOLDERS: &[(&str, &str)] = &[
    ("DELETE FROM # WHERE id = 2", "INSERT INTO # VALUES (2, 2, 'cy', 100)"),
    ("SELECT FROM # WHERE id = 2 FOR UPDATE", SWAP),
    (
        "UPDATE # SET owner = 'closed' WHERE id = 2",
        "UPDATE # SET id = 9, number = 9 WHERE id = 2; INSERT INTO # VALUES (2, 2, 'cy', 100)",
    ),
    (
        "UPDATE # SET owner = 'away' WHERE id = 2",
        "UPDATE # SET id = 9 WHERE id = 2; UPDATE # SET id = 2 WHERE id = 9",
    ),
    DEPARTER,
    SETTER,
    ("DELETE FROM # WHERE id = 2", "INSERT INTO # VALUES (2, 2, 'cy', 100); ROLLBACK"),
];
const DEPARTER: (&str, &str) = ("UPDATE # SET id = 20 WHERE id = 2", "SELECT");
const SETTER: (&str, &str) = ("UPDATE # SET balance = 3 WHERE id = 2", "SELECT");
const SWAP: &str =
    "UPDATE # SET id = 9, number = 9 WHERE id = 2; UPDATE # SET id = 2, number = 2 WHERE id = 3";
/// On a reservable column this holder only adds, so that only a debit has to wait for it.
const DRAINER: (&str, &str) = ("UPDATE # SET balance = balance - 100 WHERE id = 2", SWAP);

pub const KINDS_OF_HOLDER: usize = HOLDERS.len() + 1;

/// `#` stands for the table of accounts.
#[derive(Debug)]
pub struct Race {
    pub schema: String,
    pub holder: (&'static str, &'static str),
    pub updates: Vec<String>,
    /// A forwarded payment goes back to its own node during the longer hold.
    pub hold_millis: u64,
}

impl Race {
    pub fn refills_key(&self) -> bool {
        self.holder.1.contains("SET id = 2") || self.holder.1.ends_with("'cy', 100)")
    }

    pub fn waits_between_updates(&self) -> bool {
        self.updates.len() > 2 && !self.updates[0].contains(" = 2")
    }

    /// A debit and a credit that name a partition, which the credit's row leaves.
    pub fn with_a_departing_row() -> Self {
        let update = |(who, amount)| {
            format!("UPDATE #_low SET balance = balance + {amount} WHERE id = {who}")
        };
        let updates = [(1, -5), (2, 5)].map(update).into();
        Self { updates, holder: DEPARTER, ..Self::draw(1, true) }
    }

    /// The payment waits for a row that stays where it is, and its last update finds no row.
    pub fn with_a_tail_to_run_again() -> Self {
        let update =
            |(who, amount)| format!("UPDATE # SET balance = balance + {amount} WHERE id = {who}");
        let updates = [(2, 5), (3, 7), (4, 7)].map(update).into();
        Self { updates, holder: SETTER, hold_millis: 250, ..Self::draw(1, false) }
    }

    pub fn draw(kind_of_holder: usize, is_partitioned: bool) -> Self {
        let (tables, (target, key)) = match is_partitioned {
            false => (
                format!("CREATE TABLE # ({COLUMNS}, PRIMARY KEY (id), UNIQUE (number))"),
                pick(&[("#", "id"), ("#", "id"), ("#", "number")]),
            ),
            true => (
                format!(
                    "CREATE TABLE # ({COLUMNS}, PRIMARY KEY (id)) PARTITION BY RANGE (id);
                    CREATE TABLE #_low PARTITION OF # FOR VALUES FROM (0) TO (10);
                    CREATE TABLE #_high PARTITION OF # FOR VALUES FROM (10) TO (30)"
                ),
                pick(&[("#", "id"), ("#_low", "id")]),
            ),
        };
        let update = |who: u32, amount: i32| {
            let funds = pick(&[String::new(), format!(" AND balance + {amount} >= 0")]);
            format!("UPDATE {target} SET balance = balance + {amount} WHERE {key} = {who}{funds}")
        };
        let (holder, amount) = match HOLDERS.get(kind_of_holder) {
            Some(&holder) => (holder, pick(&[5, -5])),
            None => (DRAINER, -5),
        };
        let mut updates = vec![update(2, amount)];
        if !one_in(3) {
            updates.insert(0, update(1, -amount));
        }
        if one_in(2) {
            updates.push(update(pick(&[1, 2, 2, 4]), pick(&[7, 7, -500])));
        }
        // A row that has gone is no cause to run a tail again, so one race always has another.
        if (kind_of_holder, is_partitioned) == (0, false) {
            let credit = |id| format!("UPDATE # SET balance = balance + 7 WHERE id = {id}");
            updates.extend([3, 4].map(credit));
        }
        let rows = "INSERT INTO # VALUES (1, 1, 'ann', 100), (2, 2, 'bob', 100), (3, 3, 'di', 100)";
        let (schema, hold_millis) = (format!("{tables}; {rows}"), pick(&[250, 250, 250, 1700]));
        Self { schema, holder, updates, hold_millis }
    }
}
