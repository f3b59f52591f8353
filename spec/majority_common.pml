// Sets and named assertions for the models of majority commits.

#define BIT(index) (1 << (index))
#define HAS(set, index) ((((set) >> (index)) & 1) != 0)
#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define MAX(left, right) ((left) > (right) -> (left) : (right))
#define IF(condition, statements) if :: condition -> statements :: else fi

// The report then names `property`, a hidden variable, instead of the expanded condition. With
// -DPROPERTY=NAME, the search continues past violations of all other properties.
#ifdef PROPERTY
#define REQUIRE(property, condition) PROPERTY = true; property = (condition); assert(PROPERTY)
#else
#define REQUIRE(property, condition) property = (condition); assert(property)
#endif

// -DPLANTED_BUG=NAME breaks one rule. -DGOAL=NAME reports the first state with that property.
#ifndef PLANTED_BUG
#define PLANTED_BUG 0
#endif
#ifndef GOAL
#define GOAL 0
#endif
#define HAS_BUG(name) (PLANTED_BUG == name)
#define REPORT_GOAL(name, condition) REQUIRE(goal_is_unreached, GOAL != name || !(condition))

hidden byte goal_is_unreached;
