//! Local clusters, link delays, faults, load and checkers.
