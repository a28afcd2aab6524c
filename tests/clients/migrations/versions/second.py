"""Changes columns that hold data, and adds constraints."""

import sqlalchemy as sa
from alembic import op
from sqlalchemy.dialects.postgresql import JSONB

revision = "second"
down_revision = "first"

state = sa.Enum("open", "paid", name="state")


def upgrade() -> None:
    op.alter_column("carrier", "title", new_column_name="name", type_=sa.String(80), nullable=False)
    op.create_unique_constraint("carrier_name_key", "carrier", ["name"])
    op.alter_column("invoice", "amount", type_=sa.Numeric(12, 2), postgresql_using="amount / 100.0")
    state.create(op.get_bind())
    op.add_column("invoice", sa.Column("state", state, nullable=False, server_default="open"))
    op.execute("UPDATE invoice SET state = 'paid' WHERE paid")
    op.drop_column("invoice", "paid")
    op.add_column("invoice", sa.Column("details", JSONB))
    op.create_foreign_key("owner", "invoice", "carrier", ["carrier_id"], ["id"], ondelete="CASCADE")
    op.create_index("ix_invoice_carrier_id", "invoice", ["carrier_id"])


def downgrade() -> None:
    op.drop_index("ix_invoice_carrier_id")
    op.drop_constraint("owner", "invoice")
    op.drop_column("invoice", "state")
    state.drop(op.get_bind())
