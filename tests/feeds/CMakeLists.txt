# Each script runs a real show, in a network namespace of its own, with the rigs of the known bugs' cases.
foreach(script IN ITEMS gallery hand_offs record shuffles srt_in)
  add_test(NAME LiveFeeds.${script} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/${script}.py)
  set_tests_properties(LiveFeeds.${script} PROPERTIES LABELS feeds RUN_SERIAL ON TIMEOUT 180 SKIP_RETURN_CODE 77
    ENVIRONMENT "FRAMELOCK=$<TARGET_FILE:framelock>;BASE_PORT=15000;PYTHONPATH=${PROJECT_SOURCE_DIR}/tests/known_bugs/rigs")
endforeach()
