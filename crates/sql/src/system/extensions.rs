//! The catalogs of the extensions that are installed, and of those that could be.

use baton_catalog::PG_CATALOG;
use baton_values::{EXTENSIONS, Extension};

use super::Source;
use super::table::{Output, row, set};

/// Whether a role that is no superuser may install it.
pub(crate) fn is_trusted(extension: &Extension) -> bool {
    extension.name != "pg_stat_statements"
}

impl Source<'_> {
    pub(super) fn extensions(&self, out: &mut Output) {
        for it in self.names.directory.all_extensions() {
            row!(
                out,
                oid = it.oid,
                extname = &it.name,
                extowner = it.owner,
                extnamespace = it.schema
            );
            set!(out, extrelocatable = it.schema != PG_CATALOG);
            set!(out, extversion = Extension::named(&it.name).map_or("", |it| it.version));
        }
    }

    /// Both views have one row for each, since each has one version.
    pub(super) fn available_extensions(&self, out: &mut Output) {
        for it in &EXTENSIONS {
            let is_installed = self.names.directory.all_extensions().any(|own| own.name == it.name);
            let is_fixed = it.name == Extension::PLPGSQL;
            row!(out, name = it.name, comment = it.comment);
            if out.name() == "pg_available_extensions" {
                set!(
                    out,
                    default_version = it.version,
                    installed_version = is_installed.then_some(it.version)
                );
            } else {
                set!(out, version = it.version, installed = is_installed, relocatable = !is_fixed);
                set!(out, schema = is_fixed.then_some("pg_catalog"), trusted = is_trusted(it));
            }
        }
    }
}
