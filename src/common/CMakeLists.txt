find_package(Boost 1.81 REQUIRED)
find_package(fmt REQUIRED)
find_package(spdlog REQUIRED)
tessdb_add_component(common DEPENDS Boost::headers fmt::fmt spdlog::spdlog)
