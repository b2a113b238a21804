package client

// RenameReducer returns a copy of reducer that no store has.
func RenameReducer(reducer *Reducer) *Reducer {
	return &Reducer{reducer.name + ".unregistered", reducer.factory}
}
