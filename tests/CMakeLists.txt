find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)
include(GoogleTest)

# A suite named Live* holds real processes or sockets to real deadlines, so CTest runs nothing beside it. run.py gives
# it cores of its own instead. A drill has 16, which is the least on which a node keeps one core for its disk.
set(drill_lane RUN_SERIAL ON PROCESSORS 16 COST 1000)
function(discover_tests target label)
  set(common DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60 PROPERTIES LABELS ${label} TIMEOUT 600)
  # The longest start first, so that no core waits for them at the end.
  if(label STREQUAL "whole_show")
    set(early COST 10)
  endif()
  gtest_discover_tests(${target} TEST_FILTER -Live* ${common} ${early})
  gtest_discover_tests(${target} TEST_FILTER Live*-LiveDrill.* ${common} RUN_SERIAL ON)
  gtest_discover_tests(${target} TEST_FILTER LiveDrill.* ${common} ${drill_lane})
endfunction()

# Each mutant in the folder's mutants.toml is a test. Under a sanitizer it would be slow, and show nothing more.
function(add_mutants folder group)
  set(script ${CMAKE_CURRENT_SOURCE_DIR}/mutants.py)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${folder}/mutants.toml)
  execute_process(COMMAND ${script} --list ${group} OUTPUT_VARIABLE names COMMAND_ERROR_IS_FATAL ANY)
  separate_arguments(names UNIX_COMMAND ${names})
  foreach(name IN LISTS names)
    add_test(NAME ${folder}.mutants.${name} COMMAND ${script} ${PROJECT_BINARY_DIR} ${name})
    set_tests_properties(${folder}.mutants.${name} PROPERTIES LABELS ${folder} COST 40 TIMEOUT 900)
  endforeach()
endfunction()

# Fails to link if any part of the nodes needs an instrument.
file(CONFIGURE OUTPUT nodes_alone.cpp CONTENT "int main() {}")
add_executable(nodes_alone ${CMAKE_CURRENT_BINARY_DIR}/nodes_alone.cpp)
target_link_libraries(nodes_alone PRIVATE $<LINK_LIBRARY:WHOLE_ARCHIVE,nodes>)

# Each folder is one test program, labelled with the folder's name, unless it has build rules of its own.
file(GLOB folders CONFIGURE_DEPENDS LIST_DIRECTORIES true RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *)
list(REMOVE_ITEM folders ${FRAMELOCK_UNTESTED_FOLDERS})
foreach(folder IN LISTS folders)
  file(GLOB sources CONFIGURE_DEPENDS ${folder}/*.cpp)
  if(EXISTS ${CMAKE_CURRENT_SOURCE_DIR}/${folder}/CMakeLists.txt)
    add_subdirectory(${folder})
  elseif(sources)
    add_executable(${folder}_test ${sources})
    target_include_directories(${folder}_test PRIVATE .)
    target_compile_definitions(${folder}_test PRIVATE SOURCE_DIR="${PROJECT_SOURCE_DIR}"
      FRAMELOCK_PROGRAM="$<TARGET_FILE:framelock>")
    add_dependencies(${folder}_test framelock)
    target_link_libraries(${folder}_test PRIVATE sim GTest::gmock_main rapidcheck)
    discover_tests(${folder}_test ${folder})
  endif()
endforeach()

# Each drill that is played live must also pass in the simulator, where no stall can fail it or excuse it.
if("whole_show" IN_LIST folders)
  file(GLOB drills CONFIGURE_DEPENDS drills/*.toml)
  foreach(drill IN LISTS drills ITEMS ../drills/demo.toml ../drills/new-delay.toml ../drills/upgrade.toml)
    cmake_path(GET drill STEM name)
    add_test(NAME SimulatedDrill.${name} COMMAND framelock simulate ${drill} WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
    set_tests_properties(SimulatedDrill.${name} PROPERTIES LABELS whole_show COST 10 TIMEOUT 600)
  endforeach()
endif()

if(instrumented)
  # The nodes' threads must be watched at work. So a drill runs, and status 1, a missed deadline, is let pass.
  add_test(NAME DemoDrill WORKING_DIRECTORY ${PROJECT_BINARY_DIR} COMMAND sh -c
    [[rm -rf drill; "$0" drill "$1" --mbps 1 --out drill; test $? -le 1]]
    $<TARGET_FILE:framelock> ${PROJECT_SOURCE_DIR}/drills/demo.toml)
  set_tests_properties(DemoDrill PROPERTIES TIMEOUT 600 ${drill_lane})
else()
  add_mutants(schedule_sim schedule)
  add_mutants(whole_show shows)
  add_mutants(as_run_sim log)
  foreach(release b50d400b b9467431 cf23888f)
    add_test(NAME LiveStoredShow.${release} COMMAND python3 -B setup/stored_show.py $<TARGET_FILE:framelock>
      store/fixtures/whole-show-${release}.tar.xz WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR})
    set_tests_properties(LiveStoredShow.${release} PROPERTIES LABELS setup RUN_SERIAL ON PROCESSORS 2 TIMEOUT 180)
  endforeach()
  add_test(NAME TestRunner COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run_test.py)
endif()
