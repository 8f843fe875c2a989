add_layer(DEPENDS haul_truck_control haul_truck_source absl::strings)
