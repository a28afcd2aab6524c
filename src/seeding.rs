//! Where `baton restore` and `baton generate` put a new database: all in one folder, or part by part.
//!
//! Machines that each write one part share a *plan*. It holds the map, whose random ID keeps the folders of
//! two databases apart, and says what they are to be filled with.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use baton_model::checksum;
use baton_storage::map::{ExtentSize, Map, ServerId};
use baton_storage::{Part, Seeding};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::commands::say;
use crate::folder::{self, Folder};
use crate::options::Spreading;

#[derive(clap::Args)]
pub struct Destination {
    /// An empty or missing folder for the new database, to give to `baton up` or `baton storage`
    #[arg(long)]
    pub dir: Option<PathBuf>,
    #[command(flatten)]
    spreading: Spreading,
    /// For many machines. Without --part, only write this file, for each machine to write its part from
    #[arg(long, value_name = "FILE")]
    plan: Option<PathBuf>,
    /// Write only one folder of the plan: 0 for `baton storage`, or 1 to N for a block server
    #[arg(long, value_name = "N", requires_all = ["plan", "dir"])]
    #[arg(conflicts_with_all = ["block_servers", "copies"])]
    part: Option<u16>,
}

impl Destination {
    /// The folders to write, and their contents: the plan's, or else what `make` gives. None if only a plan
    /// was to be written.
    pub async fn prepare<T: Serialize + DeserializeOwned>(
        &self,
        make: impl AsyncFnOnce() -> Result<T>,
    ) -> Result<Option<(Seeding, T)>> {
        let seeded = |(copies, servers)| {
            Arc::new(Map::seeded(baton_host::random_u64(), copies, servers, ExtentSize::STANDARD))
        };
        let map = self.spreading.shape()?.map(seeded);
        let Some(dir) = &self.dir else {
            let plan = self.plan.as_ref().context("give --dir")?;
            let map = map.context("--plan needs --block-servers")?;
            write_plan(plan, &map, &make().await?)?;
            let (plan, last) = (plan.display(), map.servers.len());
            say(format_args!(
                "now run it with --plan {plan} --part N --dir DIR, for N from 0 to {last}"
            ))?;
            return Ok(None);
        };
        let folder = Folder::at(dir);
        let Some(plan) = &self.plan else {
            let servers = map.iter().flat_map(|map| map.present());
            let folders = servers
                .map(|id| (Part::BlockServer(id), folder.block_server(usize::from(id.0) + 1)));
            let folders = folders.chain([(Part::Root, dir.clone())]).collect();
            let contents = make().await?;
            folder.begin_seeding(self.spreading.shape()?)?;
            return Ok(Some((Seeding { map, folders }, contents)));
        };
        let number = self.part.context("give --part too, or leave out --dir to write the plan")?;
        let (map, contents) = read_plan(plan)?;
        ensure!(
            usize::from(number) <= map.servers.len(),
            "the plan's last --part is {}",
            map.servers.len()
        );
        let part = number.checked_sub(1).map_or(Part::Root, |id| Part::BlockServer(ServerId(id)));
        folder.begin_seeding(None)?;
        Ok(Some((Seeding { map: Some(map), folders: [(part, dir.clone())].into() }, contents)))
    }

    /// The folder, if it gets the whole database.
    pub fn whole(&self) -> Option<Folder> {
        self.dir.as_deref().filter(|_| self.plan.is_none()).map(Folder::at)
    }
}

/// Another release might fill the same addresses differently.
const RELEASE: &str = env!("CARGO_PKG_VERSION");

fn write_plan(path: &Path, map: &Map, contents: &impl Serialize) -> Result<()> {
    ensure!(!path.exists(), "{} exists; give --part and --dir to use it", path.display());
    let mut bytes = Vec::new();
    baton_wire::encode(&(RELEASE, map, contents), &mut bytes);
    bytes.extend(checksum(&bytes).to_le_bytes());
    folder::write_privately(path, &bytes)
        .with_context(|| format!("cannot write {}", path.display()))
}

fn read_plan<T: DeserializeOwned>(path: &Path) -> Result<(Arc<Map>, T)> {
    let bytes = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let sound =
        bytes.split_last_chunk().filter(|(rest, sum)| checksum(rest).to_le_bytes() == **sum);
    let plan = sound.and_then(|(rest, _)| baton_wire::decode::<(&str, _, _)>(rest).ok());
    let (_, map, contents) =
        plan.filter(|(release, ..)| *release == RELEASE).with_context(|| {
            format!("{} is not a plan that this command wrote, in this release", path.display())
        })?;
    Ok((map, contents))
}
