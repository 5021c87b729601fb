import pytest

from nearcube.catalog.sqlite import SqliteCatalog
from nearcube.catalog.tokens import TokenTable, get_token_key
from nearcube.errors import AuthenticationError, UnavailableError
from nearcube.spec.encoding import encode
from nearcube.spec.records import TokenRecord


async def test_no_token_is_refused_before_the_first_is_registered(tmp_path):
    catalog = SqliteCatalog(tmp_path / "catalog.sqlite")
    tokens, record = TokenTable(catalog, "cluster-token"), TokenRecord("admin", "admin")
    with pytest.raises(UnavailableError):
        await tokens.authenticate("first")
    await catalog.commit({}, {get_token_key("first"): encode(record)})
    assert await tokens.authenticate("first") == record
    with pytest.raises(AuthenticationError):
        await tokens.authenticate("other")
    await catalog.close()
