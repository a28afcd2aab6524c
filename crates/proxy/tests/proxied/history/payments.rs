//! The ways in which a client can send payments. No key stops one from being stored twice.

use crate::raw::{extended, message, query};
use crate::standing::{call, parse, synced};

/// A payment is two legs, with a transfer between them unless it is copied in.
pub const SCHEMA: &str = "
    CREATE ROLE clerk SUPERUSER;
    CREATE TABLE account (id int PRIMARY KEY, balance bigint NOT NULL);
    INSERT INTO account VALUES (1, 0), (2, 0);
    CREATE TABLE leg (id bigserial, invoice int);
    CREATE FUNCTION pay(n int) RETURNS bigint LANGUAGE plpgsql AS $$
    DECLARE entry bigint;
    BEGIN
        INSERT INTO leg (invoice) VALUES (n);
        UPDATE account SET balance = balance - n WHERE id = 1;
        UPDATE account SET balance = balance + n WHERE id = 2;
        IF n < 0 THEN RAISE 'refused'; END IF;
        RAISE NOTICE 'paid';
        INSERT INTO leg (invoice) VALUES (n) RETURNING id INTO entry;
        RETURN entry;
    END $$;
    CREATE PROCEDURE pay_two(n int) LANGUAGE plpgsql AS $$
    BEGIN
        PERFORM pay(n); ROLLBACK; PERFORM pay(n); COMMIT; PERFORM pay(n + 1);
    END $$;
    CREATE TABLE due (invoice int);
    CREATE FUNCTION collect() RETURNS trigger LANGUAGE plpgsql AS $$
    BEGIN
        PERFORM pay(NEW.invoice), set_config('app.invoice', NEW.invoice::text, false);
        RETURN NULL;
    END $$;
    CREATE CONSTRAINT TRIGGER collect AFTER INSERT ON due INITIALLY DEFERRED
        FOR EACH ROW EXECUTE FUNCTION collect()";

const STEPS: [(&str, &str); 4] = [
    ("open", "INSERT INTO leg (invoice) VALUES ($1)"),
    ("debit", "UPDATE account SET balance = balance - $1 WHERE id = 1"),
    ("credit", "UPDATE account SET balance = balance + $1 WHERE id = 2"),
    ("close", "INSERT INTO leg (invoice) VALUES ($1) RETURNING id"),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Shape {
    Pipeline,
    ImplicitPipeline,
    Statement,
    Function,
    Refused,
    Trigger,
    Block,
    /// A block whose statements are each an exchange, and are sent without waiting.
    EagerBlock,
    KnownId,
    Copy,
    TwoExchanges,
    TwoInPipeline,
    TwoInText,
    AfterRollback,
    Procedure,
    LongReply,
    HugeReply,
}

/// Bytes to send, and how many times the server then asks for more.
pub type Turn = (Vec<u8>, usize);

/// What a session does first.
pub fn preparations() -> Vec<u8> {
    let statements = STEPS.map(|(name, sql)| parse(name, sql)).concat();
    let settings = ["SET ROLE clerk", "SET app.invoice = 0"].map(extended).concat();
    let others = [("pay", "SELECT pay($1)"), ("begin", "BEGIN"), ("commit", "COMMIT")];
    synced(&[settings, statements, others.map(|(name, sql)| parse(name, sql)).concat()])
}

fn call_with(name: &str, value: i64) -> Vec<u8> {
    let value = value.to_string();
    let length = (value.len() as u32).to_be_bytes();
    let bind = [b"\0", name.as_bytes(), &[0, 0, 0, 0, 1], &length, value.as_bytes(), &[0, 0]];
    [message(b'B', &bind.concat()), message(b'E', &[0; 5])].concat()
}

impl Shape {
    pub const ALL: [Self; 17] = [
        Self::Pipeline,
        Self::ImplicitPipeline,
        Self::Function,
        Self::Refused,
        Self::KnownId,
        Self::TwoExchanges,
        Self::Statement,
        Self::Trigger,
        Self::Block,
        Self::EagerBlock,
        Self::Copy,
        Self::TwoInPipeline,
        Self::TwoInText,
        Self::AfterRollback,
        Self::Procedure,
        Self::LongReply,
        Self::HugeReply,
    ];
    /// So many of the first can go as errands.
    pub const PORTABLE: usize = 6;

    /// For the invoice `n`, and the next if it pays two.
    pub fn turns(self, n: i64) -> Vec<Turn> {
        let steps = |n| STEPS.map(|(name, _)| call_with(name, n)).concat();
        let block = |n| [call("begin"), steps(n), call("commit")].concat();
        let texts = STEPS.map(|(_, sql)| query(&sql.replace("$1", &n.to_string())));
        let opening = [query("BEGIN"), query(&format!("SET app.invoice = {n}"))];
        let texts = [&opening[..], &texts, &[query("COMMIT")]].concat();
        let padded = |bytes| query(&format!("SELECT rpad(pay({n})::text, {bytes})"));
        let exchanges = match self {
            Self::Pipeline => vec![synced(&[block(n)])],
            Self::ImplicitPipeline => vec![synced(&[steps(n)])],
            Self::Statement => vec![query(&format!("SELECT pay({n})"))],
            Self::Function => vec![synced(&[call_with("pay", n)])],
            Self::Refused => vec![synced(&[call_with("pay", n), call_with("pay", -n)])],
            Self::Trigger => vec![synced(&[extended(&format!("INSERT INTO due VALUES ({n})"))])],
            Self::Block => texts,
            Self::EagerBlock => return vec![(texts.concat(), texts.len())],
            Self::KnownId => vec![query("SELECT baton_next_xact_id()"), synced(&[block(n)])],
            Self::Copy => {
                let rows = message(b'd', format!("{n}\n").as_bytes()).repeat(2);
                vec![query("COPY leg (invoice) FROM STDIN"), [rows, message(b'c', b"")].concat()]
            }
            Self::TwoExchanges => {
                return vec![([n, n + 1].map(|n| synced(&[block(n)])).concat(), 2)];
            }
            Self::TwoInPipeline => vec![synced(&[block(n), block(n + 1)])],
            Self::TwoInText => {
                vec![query(&[n, n + 1].map(|n| format!("BEGIN; SELECT pay({n}); END;")).concat())]
            }
            Self::AfterRollback => {
                vec![query(&format!("BEGIN; SELECT WHERE pay({n}) = 0; ABORT; SELECT pay({n})"))]
            }
            Self::Procedure => vec![synced(&[extended(&format!("CALL pay_two({n})"))])],
            Self::LongReply => vec![padded(20_000)],
            Self::HugeReply => vec![padded(100_000)],
        };
        exchanges.into_iter().map(|bytes| (bytes, 1)).collect()
    }

    pub fn payments(self) -> i64 {
        use Shape::{Procedure, TwoExchanges, TwoInPipeline, TwoInText};
        1 + i64::from(matches!(self, TwoExchanges | TwoInPipeline | TwoInText | Procedure))
    }

    /// Whether its commit sets `app.invoice`.
    pub fn sets_invoice(self) -> bool {
        matches!(self, Self::Trigger | Self::Block | Self::EagerBlock)
    }

    /// Whether the manual lets it get `40001` for the loss of one node.
    pub fn may_fail(self) -> bool {
        matches!(self, Self::Block | Self::EagerBlock | Self::KnownId | Self::Copy)
    }

    /// The same, for a reset.
    pub fn may_be_reset(self) -> bool {
        matches!(self, Self::TwoInText | Self::Procedure | Self::HugeReply)
    }
}
