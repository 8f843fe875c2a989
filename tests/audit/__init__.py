"""Records a shift change under faults, and checks the record against the documented promises."""
