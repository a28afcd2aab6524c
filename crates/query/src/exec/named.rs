//! Tells a transaction that may be run twice by which unique key a scan has found a row. The second
//! run's snapshot may show that key on another row than the one which the first run waited for.

use baton_catalog::{OrSqlError, key_prefix};
use baton_transactions::{Approach, RowLock, Sight, Wait};
use baton_values::Result;

use super::Cx;
use super::partitions::split_key;
use crate::plan::{KeyMatch, Node, Operator, Scan};

/// The one scan that a node's rows come straight from.
fn only_scan(node: &Node) -> Option<&Scan> {
    match &node.operator {
        Operator::Scan(scan) => Some(scan),
        Operator::Filter(_) | Operator::Extend(_) => only_scan(&node.inputs[0]),
        _ => None,
    }
}

impl<'a> Cx<'a> {
    /// Call it before locking the row that `input` has just given.
    pub(super) async fn require_row_meant(
        self,
        input: &'a Node,
        lock: RowLock,
        wait: Wait,
    ) -> Result<()> {
        let statement = self.statement();
        if statement.transaction().needs_rows_names()
            && let Some(scan) = only_scan(input)
            && let Some(name) = self.unique_key(scan)
        {
            let key = self.get(scan.row.key());
            let row = match &scan.partitions {
                Some(partitions) => {
                    let (at, key) = split_key(key.as_bytes());
                    (partitions.tables[at].tree, key)
                }
                None => (scan.row.table.tree, key.as_bytes()),
            };
            let approach = Approach { sight: Sight::Snapshot, lock, wait };
            return Box::pin(statement.require_row_meant(name, row, approach)).await.or_sql();
        }
        Ok(())
    }

    /// The index and the key in it, if the scan is for one key of a unique index.
    fn unique_key(self, scan: &'a Scan) -> Option<Vec<u8>> {
        let path = scan.path.as_ref()?;
        let index = &scan.row.table.indexes[path.index];
        (index.is_unique() && path.equal.len() == index.parts.len()).then_some(())?;
        let value = |part: &'a KeyMatch| match part {
            KeyMatch::Equal(value) if !value.may_wait() => self.eval_now(value).ok(),
            _ => None,
        };
        let values = path.equal.iter().map(value).collect::<Option<Vec<_>>>()?;
        baton_values::check_key(&values).ok()?;
        Some([&index.oid.to_be_bytes()[..], &key_prefix(index, &values)].concat())
    }
}
