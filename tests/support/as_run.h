#pragma once

#include "migration/as_run.h"

namespace framelock {

inline NameOfTheDay name_of_the_day(const std::string& name) { return {id_of(name), name}; }

/// A cut at 50 frames a second, in the production that the output's name begins with.
inline AsRun cut_at(ShowTime time, const std::string& output = "home/out1",
                    const std::string& camera = "v1/cam1", const std::string& operator_name = "anna") {
  return {.time = time,
          .production = {output.substr(0, output.find('/')),
                         Rate{},
                         {id_of("a/r1"), id_of("a/r2"), id_of("a/r3")}},
          .output = name_of_the_day(output),
          .sources = {name_of_the_day(camera)},
          .operator_name = operator_name,
          .id = {operator_name + "/console", 1}};
}

/// Those cuts as one volume, in the order given.
inline std::vector<AsRun> numbered(std::vector<AsRun> cuts, std::uint64_t volume = 1) {
  for (RowNumber number = 0; AsRun & cut : cuts) {
    cut.volume = VolumeId{volume};
    cut.number = ++number;
  }
  return cuts;
}

inline std::vector<AsRun> without_numbers(std::vector<AsRun> rows) {
  for (AsRun& row : rows) {
    row.volume = {};
    row.number = 0;
  }
  return rows;
}

}  // namespace framelock
