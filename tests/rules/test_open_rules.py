"""What the operator's rules still cost riders who keep to them."""

from msgspec.structs import replace
from open_bugs import open_bug, promised
from rules.test_raw_phone import ADMITTED, Cell, asking

from draftcell.protocol import phone as wire


@open_bug("compulsory-prompt-shuts-a-cell")
def test_a_newcomer_is_admitted_under_a_compulsory_prompt_while_her_cell_gives_another_template():
    cell = Cell(system_prompt="help")
    assert cell.ask(asking()) == ADMITTED
    resources = cell.sim.primary(0).node.resources
    resources.verifier.text.template_sum = 1
    resources.lender.engine = replace(resources.lender.engine, wording=wire.Wording(template=2))
    cell.sim.run_for(1)
    answer = cell.ask(asking())
    assert answer in (ADMITTED, "system_prompt_unchecked")
    promised(answer == ADMITTED, "she is refused, since the primary cannot check her request")
