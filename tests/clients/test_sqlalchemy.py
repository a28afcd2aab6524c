"""SQLAlchemy's ORM and reflection, and Alembic."""

import asyncio
from collections.abc import Callable
from decimal import Decimal

import pytest
from alembic import command
from alembic.config import Config
from sqlalchemy import NullPool, create_engine, func, inspect, select
from sqlalchemy.exc import IntegrityError
from sqlalchemy.ext.asyncio import AsyncSession, create_async_engine
from sqlalchemy.orm import Session, joinedload

from cluster import HERE, Node
from models import Base, Carrier, Invoice


def alembic(node: Node, action: Callable[[Config], object]) -> None:
    config = Config()
    config.set_main_option("script_location", str(HERE / "migrations"))
    with create_engine(node.url("postgresql+psycopg"), poolclass=NullPool).begin() as connection:
        config.attributes["connection"] = connection
        action(config)


def test_a_migration_keeps_the_data_and_matches_the_models(nodes: list[Node]) -> None:
    alembic(nodes[0], lambda config: command.upgrade(config, "first"))
    nodes[1].psql("""
        INSERT INTO carrier VALUES (1, 'Ace');
        INSERT INTO invoice VALUES (1, 1, 1999, true), (2, 1, 5, NULL);
    """)
    alembic(nodes[2], lambda config: command.upgrade(config, "head"))
    migrated = nodes[0].psql("SELECT amount, state FROM invoice ORDER BY id")
    assert migrated == "19.99|paid\n0.05|open\n"
    # This reflects the whole schema, and fails on any difference from the models.
    alembic(nodes[1], command.check)
    alembic(nodes[0], lambda config: command.downgrade(config, "base"))
    engine = create_engine(nodes[2].url("postgresql+psycopg"), poolclass=NullPool)
    assert inspect(engine).get_table_names() == ["alembic_version"]


def test_a_failed_migration_leaves_no_trace(node: Node) -> None:
    alembic(node, lambda config: command.upgrade(config, "first"))
    node.psql("INSERT INTO invoice VALUES (1, 404, 100)")
    with pytest.raises(IntegrityError, match="owner"):
        alembic(node, lambda config: command.upgrade(config, "head"))
    assert node.psql("SELECT amount, paid FROM invoice; TABLE alembic_version") == "100|\nfirst\n"


def keep_books(session: Session) -> None:
    Base.metadata.create_all(session.connection())
    invoices = [Invoice(amount=Decimal(n) / 4, details={"leg": str(n)}) for n in range(1, 5)]
    session.add_all([Carrier(name="Ace", invoices=invoices), Carrier(name="Bee")])
    session.commit()
    with pytest.raises(IntegrityError), session.begin_nested():
        session.add(Carrier(name="Ace"))

    third = select(Invoice).where(Invoice.details["leg"].astext == "3").limit(1).with_for_update()
    session.scalars(third).one().state = "paid"
    owed = func.coalesce(func.sum(Invoice.amount).filter(Invoice.state == "open"), 0)
    totals = select(Carrier.name, owed).outerjoin(Invoice).group_by(Carrier.id).order_by("name")
    assert [tuple(row) for row in session.execute(totals)] == [("Ace", Decimal("1.75")), ("Bee", 0)]

    first = select(Carrier).options(joinedload(Carrier.invoices)).order_by(Carrier.name).limit(1)
    ace = session.scalars(first).unique().one()
    assert len(ace.invoices) == 4
    session.delete(ace)
    session.commit()
    assert session.scalar(select(func.count()).select_from(Invoice)) == 0
    Base.metadata.drop_all(session.connection())


def test_the_orm_over_psycopg(node: Node) -> None:
    with Session(create_engine(node.url("postgresql+psycopg"), poolclass=NullPool)) as session:
        keep_books(session)


def test_the_orm_over_asyncpg(node: Node) -> None:
    async def run() -> None:
        engine = create_async_engine(node.url("postgresql+asyncpg"), poolclass=NullPool)
        async with AsyncSession(engine) as session:
            await session.run_sync(keep_books)

    asyncio.run(run())
