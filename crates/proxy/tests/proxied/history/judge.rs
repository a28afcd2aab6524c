//! Checks each record against the books.

use std::collections::BTreeMap;

use super::payments::Shape;
use super::{Ending, Record};
use crate::raw::Raw;

/// The IDs of each invoice's legs.
type Legs = BTreeMap<i64, Vec<String>>;

/// `models` were made on a direct connection, before any fault.
pub async fn check(auditor: &mut Raw, models: &[Record], records: &[Record]) {
    let mut legs = Legs::new();
    let all = auditor.value("SELECT string_agg(invoice || ':' || id, ' ') FROM leg").await;
    for (invoice, id) in all.split(' ').map(|leg| leg.split_once(':').unwrap()) {
        legs.entry(invoice.parse().unwrap()).or_default().push(id.into());
    }
    let (mut transferred, mut faults) = (0, Vec::new());
    for record in models.iter().chain(records) {
        let model = models.iter().find(|it| it.shape == record.shape).unwrap();
        assert_eq!(model.is_paid(), model.shape != Shape::Refused, "{model:?}");
        let invoices = record.invoice..record.invoice + record.shape.payments();
        let stored = Legs::from_iter(invoices.filter_map(|it| legs.remove_entry(&it)));
        if record.shape != Shape::Copy {
            transferred += stored.keys().sum::<i64>();
        }
        if let (Shape::KnownId, Some(id)) = (record.shape, record.values.first()) {
            let outcome = auditor.value(&format!("SELECT baton_outcome('{id}')")).await;
            assert_eq!(outcome == "committed", !stored.is_empty(), "{outcome}: {record:?}");
        }
        let fault = wrong_outcome(record, &stored).or_else(|| wrong_replies(record, model));
        faults.extend(fault.map(|fault| format!("{fault}: {record:?} has {stored:?}")));
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    assert_eq!(legs, Legs::new(), "nobody has paid these");
    let balances = "SELECT string_agg(balance::text, ' ' ORDER BY id) FROM account";
    assert_eq!(auditor.value(balances).await, format!("-{transferred} {transferred}"));

    let count = |is: fn(&Record) -> bool| records.iter().filter(|it| is(it)).count();
    let (paid, failed) = (count(Record::is_paid), count(|it| it.error() == Some("E(40001)")));
    let reset = count(|it| it.ending == Ending::Reset);
    println!("{} tries: {paid} paid, {failed} got 40001, {reset} were reset", records.len());
    assert!(paid > records.len() / 2);
}

fn wrong_outcome(record: &Record, stored: &Legs) -> Option<&'static str> {
    let mut ids = record.values.iter().skip(usize::from(record.shape == Shape::KnownId));
    if stored.values().any(|legs| legs.len() != 2) {
        Some("doubled, or stored in part")
    } else if !record.is_paid() {
        // Drivers take an orderly close for an abort too.
        let is_unknown = record.ending == Ending::Reset && record.error().is_none();
        let confirmed = record.replies.iter().filter(|it| *it == "COMMIT").count();
        let is_wrong = stored.len() < confirmed || stored.len() > confirmed && !is_unknown;
        is_wrong.then_some("misreported")
    } else if stored.len() as i64 != record.shape.payments() {
        Some("lost")
    } else {
        let is_stored = |id| stored.values().any(|legs| legs.contains(id));
        (!ids.all(is_stored)).then_some("answered from a run that did not commit")
    }
}

fn wrong_replies(record: &Record, model: &Record) -> Option<&'static str> {
    let is_promised = match record.ending {
        Ending::Closed => false,
        Ending::Reset => record.has_lost_proxy || record.shape.may_be_reset(),
        Ending::Answered if record.error() == Some("E(40001)") => {
            record.shape.may_fail() || record.losses >= 3
        }
        Ending::Answered => {
            record.replies == model.replies && record.values.len() == model.values.len()
        }
    };
    (!is_promised).then_some("not what the manual promises")
}
