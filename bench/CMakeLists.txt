# Built only by `make bench`, so that nothing else needs the peers' libraries.
add_executable(emulator_load emulator_load.cpp)

foreach(program IN ITEMS emulator_load)
  target_include_directories(${program} PRIVATE .)
  target_link_libraries(${program} PRIVATE core CLI11::CLI11)
  target_compile_definitions(${program} PRIVATE FRAMELOCK_PROGRAM="$<TARGET_FILE:framelock>")
  add_dependencies(${program} framelock)
endforeach()
