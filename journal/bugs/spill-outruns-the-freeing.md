# A spill is refused room that has just been freed

**Found by:** `room_comes_back_while_a_cursor_keeps_the_file_open`, once another change had shifted its timing.

**Cases:** None.

**How it showed:** On a node whose disk had room for one large sort, one of several in a row got `53100`.

**Cause:** A task gives the room of dropped pages back in the background, and a write could come first.

**Fix:** A write that fails gives back all such room itself, and tries once more.

**Test:** `a_page_gets_the_room_of_one_that_has_just_been_dropped`.

**Cost:** One more lock for each dropped page.
