add_executable(as_run_sim main.cpp play.cpp checker.cpp)
target_include_directories(as_run_sim PRIVATE ..)
target_link_libraries(as_run_sim PRIVATE sim)

foreach(first 1 21 41 61)
  add_test(NAME as_run_sim.from_${first} COMMAND as_run_sim 20 ${first})
  set_tests_properties(as_run_sim.from_${first} PROPERTIES LABELS as_run_sim COST 40)
endforeach()
