//! Drops a long chain of dependents from its far end, so that its removals need not all be in memory at once.

use baton_catalog::{Domain, Relation, Routine};
use baton_model::HashSet;
use baton_transactions::Wait;
use baton_values::{Oid, Result};

use super::users::is_of;
use super::{Dropping, LOCK};
use crate::ddl::{Env, is_view_of, routine};

/// Something that goes with what it needs.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Link {
    View(Oid),
    Routine(Oid),
    Domain(Oid),
    /// It goes with its type, after its own dependents.
    Column(Oid, usize),
}

enum Step {
    /// Looks for the dependents of something, which has this description.
    Follow(Link, String),
    Drop(Link),
}

impl Dropping {
    /// Drops the views, routines and domains that need an object, however indirectly.
    pub(super) async fn chain_behind(&self, env: &Env, object: Oid) -> Result<()> {
        env.access.by_oid(object, LOCK, Wait::Block).await?;
        let mut seen = HashSet::from_iter([Link::View(object)]);
        let mut steps = self.links_to(env, object, None).await?;
        while let Some(step) = steps.pop() {
            env.pace().await?;
            match step {
                Step::Follow(link, _) if !seen.insert(link) => {}
                Step::Follow(Link::Column(relation, at), described) => {
                    if !self.cascade {
                        self.allow_unlisted(env, relation, described)?;
                    }
                    steps.extend(self.links_to(env, relation, Some(at)).await?);
                }
                Step::Follow(
                    link @ (Link::View(oid) | Link::Routine(oid) | Link::Domain(oid)),
                    described,
                ) => {
                    if self.begun.borrow_mut().insert(oid) {
                        self.allow_unlisted(env, oid, described)?;
                        steps.push(Step::Drop(link));
                        steps.extend(self.links_to(env, oid, None).await?);
                    }
                }
                Step::Drop(Link::View(oid)) => Box::pin(self.remove(env, oid)).await?,
                Step::Drop(Link::Routine(oid)) => Box::pin(self.routine(env, oid)).await?,
                Step::Drop(Link::Domain(oid)) => {
                    self.begun.borrow_mut().remove(&oid);
                    Box::pin(self.directory_type(env, oid)).await?;
                }
                Step::Drop(Link::Column(..)) => unreachable!("it goes with its type"),
            }
        }
        Ok(())
    }

    /// Locks what needs a locked object, or one of its columns. A wait may end a dependency, so each
    /// is tested again afterwards.
    async fn links_to(&self, env: &Env, object: Oid, column: Option<usize>) -> Result<Vec<Step>> {
        let mut steps = Vec::new();
        let typed = |it: &Relation| {
            let columns = it.row_columns().into_iter().flatten().enumerate();
            let typed = columns.filter(|(_, it)| column.is_none() && is_of(it, object));
            Vec::from_iter(typed.map(|(at, it)| (at, it.name.clone())))
        };
        let needs = |it: &Relation| match (it, column) {
            (Relation::View(view), Some(at)) => view.query.reads(object, at),
            (Relation::View(view), None) if view.query.objects().contains(&object) => true,
            _ => is_view_of(it, object) || !typed(it).is_empty(),
        };
        for user in self.dependents(env, object, needs).await? {
            let user = super::locked(env, user).await?;
            let described = format!("{} {}", user.kind(), user.name);
            match user {
                Relation::View(_) => steps.push(Step::Follow(Link::View(user.oid), described)),
                _ => steps.extend(typed(&user).into_iter().map(|(at, name)| {
                    Step::Follow(
                        Link::Column(user.oid, at),
                        format!("column {name} of {described}"),
                    )
                })),
            }
        }
        let needs = |it: &Routine| match column {
            Some(at) => it.statements().iter().any(|sql| sql.reads(object, at)),
            None => it.objects().any(|needed| needed == object),
        };
        for user in self.routines_using(env, object, needs).await? {
            if let Some(found) = routine::held(env, user).await?.filter(needs) {
                env.pace().await?;
                env.access.seize_routine(user).await?;
                steps.push(Step::Follow(Link::Routine(user), routine::described(env, &found)));
            }
        }
        let needs = |it: &&Domain| column.is_none() && it.objects().any(|needed| needed == object);
        for user in env.access.directory().domains.iter().filter(needs) {
            env.access.seize(user.oid).await?;
            if let Some(found) = env.access.directory().domain(user.oid).filter(needs) {
                steps.push(Step::Follow(Link::Domain(user.oid), format!("type {}", found.name)));
            }
        }
        steps.reverse();
        Ok(steps)
    }
}
