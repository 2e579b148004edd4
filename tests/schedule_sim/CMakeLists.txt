add_executable(schedule_sim main.cpp)
target_link_libraries(schedule_sim PRIVATE sim)

foreach(share "storm;4000" "moves;1000" "snapshots;500" "story;400" "match;150" "odd;100" "rise;20" "leases;5000")
  list(GET share 0 kind)
  list(GET share 1 runs)
  add_test(NAME schedule_sim.${kind} COMMAND schedule_sim ${kind} ${runs})
  set_tests_properties(schedule_sim.${kind} PROPERTIES LABELS schedule_sim COST 40)
endforeach()
