add_test(NAME LiveIndependent
         COMMAND ${CMAKE_CURRENT_SOURCE_DIR}/check.py --short --program $<TARGET_FILE:framelock>
                 --out ${CMAKE_CURRENT_BINARY_DIR} 1)
set_tests_properties(LiveIndependent PROPERTIES LABELS independent RUN_SERIAL ON COST 50 TIMEOUT 300 SKIP_RETURN_CODE 77)
add_test(NAME MatchMonitor COMMAND python3 ${PROJECT_SOURCE_DIR}/bench/match/monitor_test.py)
