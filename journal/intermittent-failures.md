# Tests that failed now and then
