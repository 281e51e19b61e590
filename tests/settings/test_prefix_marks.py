from msgspec.structs import replace

from draftcell.settings import CellSettings, Fleet, ServerSettings


def test_a_prefix_loses_a_byte_order_mark_that_a_browser_would_drop():
    fleet = Fleet(servers=[ServerSettings(name="a")], cells=[CellSettings(id=0, home="a")], standbys=0)
    assert replace(fleet, prefixes={"help": "\ufeff\ufeffBe\ufeff brief."}).prefixes == {"help": "Be\ufeff brief."}
