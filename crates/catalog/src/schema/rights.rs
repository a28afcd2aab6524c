//! What a role may do with an object, and how a right passes from one role to the next.
//!
//! The rules are PostgreSQL's. Each grant names its grantor, who is the owner or has the grant option.
//! Options form no cycle, so whoever takes one back can also take back all that came of it. A column's
//! grants are a list of their own in this.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use baton_values::{Oid, Result, sql_error};

use super::groups::Groups;
use super::{
    Acl, AclItem, Directory, Header, PG_CATALOG, PUBLIC_ROLE, Predefined, Privileges, Schema,
};

/// Which of an object's grants count, beside those on the whole.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    Whole,
    Column(usize),
    AnyColumn,
}

impl Extent {
    fn items(self, acl: &Acl) -> impl Iterator<Item = &AclItem> {
        let of_one = if let Self::Column(at) = self { acl.on(Some(at)) } else { [].iter() };
        let of_any = (self == Self::AnyColumn).then(|| acl.on_columns());
        acl.on(None).chain(of_one).chain(of_any.into_iter().flatten())
    }
}

impl Groups {
    /// What these items give to them, or to all roles.
    fn gather<'i>(&self, items: impl Iterator<Item = &'i AclItem>) -> Privileges {
        let own = items.filter(|it| it.grantee == PUBLIC_ROLE || self.contains(it.grantee));
        own.fold(Privileges::empty(), |sum, it| sum | it.privileges)
    }

    /// `privileges` if the role has this power, and else none.
    fn by_power(&self, power: Predefined, privileges: Privileges) -> Privileges {
        if self.contains(power.oid()) { privileges } else { Privileges::empty() }
    }
}

impl Directory {
    /// Whether the role owns the object, or all of `wanted` are among those that its groups have `held`.
    fn gathers(
        &self,
        role: Oid,
        wanted: Privileges,
        owner: Oid,
        held: impl FnOnce(&Groups) -> Privileges,
    ) -> bool {
        if role == owner || self.is_superuser(role) {
            return true;
        }
        let groups = self.groups_of(role, true);
        groups.contains(owner) || held(&groups).contains(wanted)
    }

    /// Whether `role` has every one of `wanted` on an object with this owner and list.
    pub fn allows(&self, role: Oid, wanted: Privileges, owner: Oid, acl: &Acl) -> bool {
        self.gathers(role, wanted, owner, |groups| groups.gather(acl.on(None)))
    }

    pub fn allows_in(&self, role: Oid, wanted: Privileges, schema: &Schema) -> bool {
        self.gathers(role, wanted, schema.owner, |groups| {
            groups.gather(schema.acl.on(None))
                | groups.by_power(Predefined::ReadAllData, Privileges::USAGE)
                | groups.by_power(Predefined::WriteAllData, Privileges::USAGE)
        })
    }

    /// For a relation or a routine.
    pub fn allows_on(&self, role: Oid, wanted: Privileges, object: &Header) -> bool {
        self.allows_within(role, wanted, object, Extent::Whole)
    }

    pub fn allows_within(
        &self,
        role: Oid,
        wanted: Privileges,
        object: &Header,
        extent: Extent,
    ) -> bool {
        const WRITING: Privileges =
            Privileges::INSERT.union(Privileges::UPDATE).union(Privileges::DELETE);
        self.gathers(role, wanted, object.owner, |groups| {
            let catalog = (object.schema == PG_CATALOG).then(|| self.schema(PG_CATALOG)).flatten();
            let implied = match catalog {
                Some(it) => groups.gather(it.acl.on(None)) & Privileges::SELECT,
                None => groups.by_power(Predefined::WriteAllData, WRITING),
            };
            implied
                | groups.gather(extent.items(&object.acl))
                | groups.by_power(Predefined::ReadAllData, Privileges::SELECT)
        })
    }

    /// The privileges that the role may pass on, by these of an object's grants.
    fn options_by<'i>(
        &self,
        role: Oid,
        owner: Oid,
        items: impl Iterator<Item = &'i AclItem>,
    ) -> Privileges {
        let groups = self.groups_of(role, true);
        if self.is_superuser(role) || groups.contains(owner) {
            return Privileges::all();
        }
        items.filter(|it| groups.contains(it.grantee)).map(|it| it.options).collect()
    }

    pub fn grant_options(
        &self,
        role: Oid,
        (owner, acl): (Oid, &Acl),
        extent: Extent,
    ) -> Privileges {
        self.options_by(role, owner, extent.items(acl))
    }

    /// In whose name the role grants or revokes `wanted`, and which of them that one can. It is the
    /// first of the role and its groups that has the most of the options.
    pub fn best_grantor(
        &self,
        role: Oid,
        wanted: Privileges,
        (owner, acl): (Oid, &Acl),
        extent: Extent,
    ) -> (Oid, Privileges) {
        if self.is_superuser(role) {
            return (owner, wanted);
        }
        let mut options = BTreeMap::from([(role, Privileges::empty())]);
        options.insert(owner, wanted);
        for item in extent.items(acl).filter(|it| it.options.intersects(wanted)) {
            *options.entry(item.grantee).or_default() |= item.options & wanted;
        }
        let groups = self.groups_of(role, true);
        let ranked = options.into_iter().filter_map(|it| Some((groups.rank(it.0)?, it)));
        let best = ranked.min_by_key(|(rank, it)| (Reverse(it.1.bits().count_ones()), *rank));
        best.expect("the role is among its groups").1
    }

    pub fn grant(&self, owner: Oid, acl: &mut Acl, item: AclItem) -> Result<()> {
        if let Some(grantor) = item.grantor.filter(|_| !item.options.is_empty()) {
            // The grantor must have its options from others than the grantee.
            let mut without = Acl::from_iter(acl.on(item.column).copied());
            for held in acl.on(item.column).filter(|held| held.grantee == item.grantee) {
                self.revoke(owner, &mut without, *held, true)?;
            }
            let own = self.options_by(grantor, owner, without.on(item.column));
            if !own.contains(item.options) {
                return Err(sql_error!(
                    INVALID_GRANT_OPERATION,
                    "grant options cannot be granted back to your own grantor"
                ));
            }
        }
        if !item.is_implied(owner) {
            acl.add(item);
        }
        Ok(())
    }

    /// With `cascade` it also revokes what the grantee has passed on, and else that is an error.
    pub fn revoke(&self, owner: Oid, acl: &mut Acl, item: AclItem, cascade: bool) -> Result<()> {
        let mut pending = vec![item];
        while let Some(item) = pending.pop() {
            let lost = acl.subtract(item);
            if lost.is_empty() {
                continue;
            }
            let lost = lost - self.options_by(item.grantee, owner, acl.on(item.column));
            for passed in acl.on(item.column).filter(|it| it.grantor == Some(item.grantee)) {
                if !passed.privileges.intersects(lost) {
                    continue;
                } else if !cascade {
                    let error =
                        sql_error!(DEPENDENT_OBJECTS_STILL_EXIST, "dependent privileges exist");
                    return Err(error.with_hint("Use CASCADE to revoke them too."));
                }
                pending.push(AclItem { privileges: lost, options: lost, ..*passed });
            }
        }
        Ok(())
    }
}
