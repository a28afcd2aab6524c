"""Carriers and their invoices."""

import sqlalchemy as sa
from alembic import op

revision = "first"
down_revision = None


def upgrade() -> None:
    op.create_table(
        "carrier",
        sa.Column("id", sa.Integer, primary_key=True),
        sa.Column("title", sa.String(20)),
    )
    op.create_table(
        "invoice",
        sa.Column("id", sa.BigInteger, primary_key=True),
        sa.Column("carrier_id", sa.Integer, nullable=False),
        sa.Column("amount", sa.Integer, nullable=False),
        sa.Column("paid", sa.Boolean),
        sa.Column(
            "issued", sa.DateTime(timezone=True), nullable=False, server_default=sa.func.now()
        ),
    )


def downgrade() -> None:
    op.drop_table("invoice")
    op.drop_table("carrier")
