//! The sizes of relations and databases. They take no lock, so a tree may go while it is measured.

use baton_catalog::{Access, OrSqlError, Privileges, Relation, Table};
use baton_transactions::{Error, Sight, Tree};
use baton_values::{Result, Value};

use super::Source;
use super::listing::as_table;

impl Source<'_> {
    /// A primary key that orders its table takes no room of its own.
    pub(super) async fn size(&self, function: &str, object: &Value) -> Result<Option<i64>> {
        if function == "pg_database_size" {
            return self.database_size(object).await;
        }
        let oid = self.relation_given(object)?;
        let Some(owner) = self.listing.owner(oid) else { return Ok(None) };
        let Some(table) = as_table(owner).filter(|table| table.partitioning.is_none()) else {
            return Ok(Some(0));
        };
        let trees = |table: &Table| match function {
            _ if oid != table.oid => {
                let trees = table.indexes.iter().filter(|it| it.oid == oid).map(|it| it.tree);
                trees.filter(|&tree| tree != table.tree).collect()
            }
            "pg_total_relation_size" => table.trees().collect(),
            "pg_indexes_size" => table.trees().skip(1).collect(),
            _ => vec![table.tree],
        };
        self.measure(&self.env.access, table, trees).await
    }

    async fn database_size(&self, database: &Value) -> Result<Option<i64>> {
        let Some(database) = self.database_given(database)? else { return Ok(None) };
        let visitor = self.env.access.visit(database.oid).await?;
        visitor.set_viewpoint(self.env.access.viewpoint());
        if !self.env.has_power(baton_catalog::Predefined::ReadAllStats) {
            visitor.require_on_database(Privileges::CONNECT)?;
        }
        let mut bytes = 0;
        for table in visitor.all_relations(Sight::Latest).await?.iter().filter_map(as_table) {
            bytes += self.measure(&visitor, table, |it| it.trees().collect()).await?.unwrap_or(0);
        }
        Ok(Some(bytes))
    }

    /// `None` if the table is dropped meanwhile.
    async fn measure(
        &self,
        access: &Access,
        table: &Table,
        trees_of: impl Fn(&Table) -> Vec<Tree>,
    ) -> Result<Option<i64>> {
        let (forest, mut trees) = (self.env.service.database.forest(), trees_of(table));
        loop {
            let total = async {
                let mut bytes = 0;
                for &tree in &trees {
                    bytes += forest.size(tree).await? as i64;
                }
                Ok(Some(bytes))
            };
            match self.env.connection.interruptible(total).await.or_sql()? {
                Err(Error::TreeDropped) => {}
                total => return total.or_sql(),
            }
            trees = match access.peek_at(table.oid).await? {
                Some(Relation::Table(newer)) if trees_of(&newer) != trees => trees_of(&newer),
                _ => return Ok(None),
            };
        }
    }
}
