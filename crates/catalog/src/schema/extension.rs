//! The extensions that a database has installed.

use baton_values::Oid;

use super::{Directory, Header, PG_CATALOG, SUPERUSER};

pub const PLPGSQL_EXTENSION: Oid = 13559;

/// Its functions are routines in its schema, which name it in [`super::Routine::extension`].
#[derive(Clone, Debug, PartialEq)]
pub struct Extension {
    pub header: Header,
}

impl std::ops::Deref for Extension {
    type Target = Header;

    fn deref(&self) -> &Header {
        &self.header
    }
}

impl Directory {
    pub fn extension(&self, oid: Oid) -> Option<&Extension> {
        self.extensions.iter().find(|extension| extension.oid == oid)
    }

    /// With PL/pgSQL, which is always there and is not stored.
    pub fn all_extensions(&self) -> impl Iterator<Item = Extension> + use<> {
        let plpgsql = baton_values::Extension::named(baton_values::Extension::PLPGSQL).map(|it| {
            let header = Header::new(PLPGSQL_EXTENSION, PG_CATALOG, it.name, SUPERUSER);
            Extension { header: Header { comment: Some(it.comment.to_owned()), ..header } }
        });
        plpgsql.into_iter().chain(self.extensions.clone())
    }
}
