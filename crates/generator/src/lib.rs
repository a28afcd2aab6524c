//! Writes a database of the payments benchmark's rows offline, at the speed of the disk.
//!
//! A [`Template`] is a small, real database with the benchmark's empty tables, made by SQL. The
//! [`Generator`] puts packed trees in place of those tables' trees. Every block then follows from
//! the template and its own address, so machines that share a template can each build any part of
//! one database, in any order. `docs/internals/benchmark.md` has the command.

mod entries;
mod template;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use baton_catalog::Table;
use baton_model::{BlockId, Page};
use baton_storage::Seeds;
use baton_storage::map::ExtentSize;
use baton_tree::PackedTree;

use entries::Contents;
pub use template::{BLOCK_SIZE, Template};

/// How many consecutive blocks are built and written together.
pub const EXTENT: u64 = ExtentSize::STANDARD.0;

pub struct Generator {
    /// Its pool has given the trees their blocks.
    template: Template,
    tables: Vec<Arc<Table>>,
    trees: Vec<(Contents, PackedTree)>,
}

impl Generator {
    pub fn new(mut template: Template) -> Result<Self> {
        let tables = template.tables()?;
        let mut pool = template.pages[&BlockId(0)].clone();
        let plan = |contents: Contents| {
            let entries = contents.entries(&tables, template.size);
            let root = &template.pages[&entries.tree().root];
            (contents, PackedTree::plan(root, &mut pool, &entries, contents.arrival()))
        };
        let trees = Vec::from(Contents::ALL.map(plan));
        template.pages.insert(pool.id, pool);
        Ok(Self { template, tables, trees })
    }

    /// The numbers of the extents that hold blocks, in order. The template's are far apart.
    pub fn extents(&self) -> impl Iterator<Item = u64> + use<> {
        let end = self.trees.iter().map(|(_, tree)| tree.end().0.div_ceil(EXTENT)).max();
        let end = end.expect("there are trees");
        let beyond = self.template.pages.range(BlockId(end * EXTENT)..);
        let mut beyond = Vec::from_iter(beyond.map(|(id, _)| id.0 / EXTENT));
        beyond.dedup();
        (0..end).chain(beyond)
    }

    /// The blocks of one extent, in order, but for those that have never been written.
    pub fn extent(&self, number: u64) -> Vec<Page> {
        let ids: Range<u64> = number * EXTENT..(number + 1) * EXTENT;
        let of_template = self.template.pages.range(BlockId(ids.start)..BlockId(ids.end));
        let mut pages = BTreeMap::from_iter(of_template.map(|(&id, page)| (id, page.clone())));
        for (contents, tree) in &self.trees {
            let mut entries = contents.entries(&self.tables, self.template.size);
            for id in ids.clone().map(BlockId).filter(|&id| tree.has(id)) {
                let mut page = Page::blank(id, BLOCK_SIZE);
                tree.build(&mut page, &mut entries);
                pages.insert(id, page);
            }
        }
        pages.into_values().collect()
    }

    /// Writes the folders. `progress` is told how many bytes are done, and of how many.
    pub async fn write(self, mut seeds: Seeds, progress: impl Fn(u64, u64)) -> Result<u64> {
        let (this, extent_bytes) = (Arc::new(self), EXTENT * BLOCK_SIZE as u64);
        let blocks = |number| ExtentSize::STANDARD.blocks_of(number);
        let extents = Vec::from_iter(this.extents().filter(|&it| seeds.seeding.wants(blocks(it))));
        let total = extents.len() as u64 * extent_bytes;
        for (number, done) in extents.into_iter().zip(0..) {
            let generator = this.clone();
            if let Err(error) =
                seeds.write_extent(blocks(number).start, move || generator.extent(number)).await
            {
                seeds.discard().await;
                return Err(error.into());
            }
            progress(done * extent_bytes, total);
        }
        let Template { last_life, clock, level, .. } = this.template;
        Ok(seeds.finish(last_life, clock, level).await? * BLOCK_SIZE as u64)
    }
}
