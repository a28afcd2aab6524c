//! Who has been granted what on one object. Its owner always has everything.

use std::collections::{BTreeMap, BTreeSet};

use baton_model::HashMap;
use baton_values::Oid;
use baton_values::meter::spend;

/// The grantee that stands for every role.
pub const PUBLIC_ROLE: Oid = 0;

bitflags::bitflags! {
    /// In the order of their letters in an `aclitem`.
    #[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
    pub struct Privileges: u16 {
        const INSERT = 1;
        const SELECT = 1 << 1;
        const UPDATE = 1 << 2;
        const DELETE = 1 << 3;
        const TRUNCATE = 1 << 4;
        const REFERENCES = 1 << 5;
        const TRIGGER = 1 << 6;
        const USAGE = 1 << 7;
        const CREATE = 1 << 8;
        const EXECUTE = 1 << 9;
        const TEMPORARY = 1 << 10;
        const CONNECT = 1 << 11;
    }
}

impl Privileges {
    pub const ALL_ON_TABLE: Self = Self::from_bits_retain(Self::USAGE.bits() - 1);
    pub const ALL_ON_COLUMN: Self =
        Self::SELECT.union(Self::INSERT).union(Self::UPDATE).union(Self::REFERENCES);
    pub const ALL_ON_SEQUENCE: Self = Self::SELECT.union(Self::UPDATE).union(Self::USAGE);
    pub const ALL_ON_DATABASE: Self = Self::CREATE.union(Self::TEMPORARY).union(Self::CONNECT);
    pub const ALL_ON_SCHEMA: Self = Self::USAGE.union(Self::CREATE);
}

/// What one role has given to another.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct AclItem {
    pub grantee: Oid,
    pub privileges: Privileges,
    /// Those of them that the grantee may pass on.
    pub options: Privileges,
    /// `None` is the object's owner, whoever that is.
    pub grantor: Option<Oid>,
    /// The position of the one column that it is for.
    pub column: Option<usize>,
}

impl AclItem {
    /// An owner's grant on a whole object.
    pub fn plain(grantee: Oid, privileges: Privileges) -> Self {
        Self { grantee, privileges, ..Self::default() }
    }

    /// As in an `aclitem`, such as `ar*w`.
    pub fn letters(&self) -> String {
        let mut text = String::new();
        for (one, letter) in Privileges::all().iter().zip("arwdDxtUCXTc".chars()) {
            text.extend(self.privileges.contains(one).then_some(letter));
            text.extend(self.options.contains(one).then_some('*'));
        }
        text
    }

    fn is_twin_of(&self, other: &Self) -> bool {
        (self.grantee, self.grantor, self.column) == (other.grantee, other.grantor, other.column)
    }

    fn absorb(&mut self, twin: AclItem) {
        self.privileges |= twin.privileges;
        self.options |= twin.options;
    }

    /// An owner has these rights without a grant.
    pub fn is_implied(&self, owner: Oid) -> bool {
        self.is_twin_of(&Self::plain(owner, self.privileges))
    }
}

/// The grants on an object and on each of its columns, in order of first grant.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Acl {
    whole: Vec<AclItem>,
    /// None is empty.
    columns: BTreeMap<usize, Vec<AclItem>>,
}

/// No two of the items may be twins.
impl FromIterator<AclItem> for Acl {
    fn from_iter<I: IntoIterator<Item = AclItem>>(items: I) -> Self {
        let mut acl = Self::default();
        items.into_iter().for_each(|item| acl.list(item.column).push(item));
        acl
    }
}

/// What a role's new objects of one class are granted from the start.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DefaultPrivileges {
    pub oid: Oid,
    pub creator: Oid,
    /// `None` for every schema.
    pub schema: Option<Oid>,
    pub class: ObjectClass,
    /// That for every schema takes the place of [`ObjectClass::initial_acl`]. Another adds to it.
    pub acl: Acl,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ObjectClass {
    /// And views.
    Tables,
    Sequences,
    Routines,
}

impl ObjectClass {
    pub fn all_privileges(self) -> Privileges {
        match self {
            Self::Tables => Privileges::ALL_ON_TABLE,
            Self::Sequences => Privileges::ALL_ON_SEQUENCE,
            Self::Routines => Privileges::EXECUTE,
        }
    }

    /// What a new object is granted where no default privileges say otherwise.
    pub fn initial_acl(self) -> Acl {
        match self {
            Self::Routines => Acl::public(Privileges::EXECUTE),
            _ => Acl::default(),
        }
    }
}

impl Acl {
    pub fn public(privileges: Privileges) -> Self {
        Self::from_iter([AclItem::plain(PUBLIC_ROLE, privileges)])
    }

    /// The grants on one column, or else those on the whole object.
    pub fn on(&self, column: Option<usize>) -> std::slice::Iter<'_, AclItem> {
        let list = column.map_or(Some(&self.whole), |at| self.columns.get(&at));
        let list = list.map_or(&[][..], Vec::as_slice);
        spend(list.len());
        list.iter()
    }

    /// The grants on all columns.
    pub fn on_columns(&self) -> impl Iterator<Item = &AclItem> {
        self.columns.values().inspect(|list| spend(list.len())).flatten()
    }

    pub fn items(&self) -> impl Iterator<Item = &AclItem> {
        self.on(None).chain(self.on_columns())
    }

    /// For a caller that adds an item.
    fn list(&mut self, column: Option<usize>) -> &mut Vec<AclItem> {
        column.map_or(&mut self.whole, |at| self.columns.entry(at).or_default())
    }

    /// The columns that have grants of their own, in rising order.
    pub fn columns(&self) -> BTreeSet<usize> {
        self.columns.keys().copied().collect()
    }

    /// What has been granted to this very role on the whole object.
    pub fn of(&self, grantee: Oid) -> Privileges {
        self.on(None).filter(|it| it.grantee == grantee).map(|it| it.privileges).collect()
    }

    pub fn names(&self, role: Oid) -> bool {
        self.names_any(|it| it == role)
    }

    /// Whether a grantee or a grantor passes a test.
    pub fn names_any(&self, test: impl Fn(Oid) -> bool) -> bool {
        self.items().any(|item| test(item.grantee) || item.grantor.is_some_and(&test))
    }

    pub fn grant(&mut self, grantee: Oid, privileges: Privileges) {
        self.add(AclItem::plain(grantee, privileges));
    }

    fn place_of_twin(&self, item: &AclItem) -> Option<usize> {
        self.on(item.column).position(|it| it.is_twin_of(item))
    }

    pub fn add(&mut self, new: AclItem) {
        match self.place_of_twin(&new) {
            Some(at) => self.list(new.column)[at].absorb(new),
            None if new.privileges.is_empty() => {}
            None => self.list(new.column).push(new),
        }
    }

    /// Takes away these privileges with their options, and these options. Returns the options that went.
    pub fn subtract(&mut self, gone: AclItem) -> Privileges {
        let Some(at) = self.place_of_twin(&gone) else { return Privileges::empty() };
        let list = self.list(gone.column);
        let item = &mut list[at];
        let lost = item.options & (gone.privileges | gone.options);
        item.privileges -= gone.privileges;
        item.options -= lost;
        if item.privileges.is_empty() {
            list.remove(at);
        }
        if let Some(column) = gone.column.filter(|_| list.is_empty()) {
            self.forget_column(column);
        }
        lost
    }

    pub fn revoke(&mut self, grantee: Oid, privileges: Privileges) {
        self.subtract(AclItem::plain(grantee, privileges));
    }

    pub fn forget_column(&mut self, column: usize) {
        self.columns.remove(&column);
    }

    /// The new owner takes the old one's place, as a grantor and as a grantee.
    pub fn change_owner(&mut self, owner: &mut Oid, new: Oid) {
        let old = std::mem::replace(owner, new);
        let mut places = HashMap::default();
        for mut item in std::mem::take(self).items().copied() {
            item.grantor.take_if(|grantor| *grantor == new);
            item.grantee = if item.grantee == old { new } else { item.grantee };
            if item.is_implied(new) || item.privileges.is_empty() {
                continue;
            }
            let list = self.list(item.column);
            let at = *places.entry((item.grantee, item.grantor, item.column)).or_insert(list.len());
            match list.get_mut(at) {
                Some(twin) => twin.absorb(item),
                None => list.push(item),
            }
        }
    }
}
