# Tests changed for the one model of health

- `a_standbys_page_follows_load_scales_and_failures_without_being_reloaded` expected "All is well" while a group had unread events and no workers, which was one of the wrong answers. It now expects that before the group exists, and a warning that names the group afterwards.
